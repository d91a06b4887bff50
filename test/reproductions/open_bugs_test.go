//go:build reproductions

package reproductions

// openBugIDs have scripts that are expected to show their bug.
var openBugIDs = []string{
	"announcements-2",
	"clients-5", "clients-7", "interfaces-2",
	"sectors-3", "relays-4", "rejoins-1", "rewrites-4", "stress-6", "stress-7", "suspects-12",
	"delays-3", "delays-4", "delays-4b", "commits-2c",
	"syncs-2b", "syncs-3b", "syncs-4", "syncs-5b", "syncs-6", "syncs-7", "syncs-8", "syncs-9", "transfers-4",
	"volumes-3b", "owners-6",
	"operators-2", "operators-9", "retests-3", "retests-4", "closings-2",
	"blocks-4",
	"failover-6",
	"limits-3",
	"limits-4",
	"shards-2",
	"shards-6",
	"shards-7",
	"readers-3",
	"gateways-6",
	"access-10b",
	"followups-2",
	"finals-2",
}
