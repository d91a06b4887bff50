package node

// In a build with cgo, Pebble allocates with malloc. glibc gives each thread its own arena, and their free
// space grows beyond the memory limit, since goroutines change threads (journal/decisions/disks/disk-engine.md).
// The constructor runs before the Go runtime creates its threads.

/*
#include <malloc.h>

#ifdef M_ARENA_MAX
__attribute__((constructor)) static void limit_arenas(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"
