package verify

import (
	"net/http"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
	"shardwalk/internal/tools/workload"
)

const (
	validTokenAge   = 14 * time.Minute
	expiredTokenAge = 16 * time.Minute
	// minPassPageCount is the number of pages that beginPass divides the bucket into, at least.
	minPassPageCount = 10
)

func getListingScenarios() []Scenario {
	return []Scenario{
		{Name: "small-cache", Description: "caches far smaller than the listing, with kills", run: runSmallCache,
			settings: config.Overrides{"listing.memory_cache_bytes": "64KiB", "listing.disk_cache_bytes": "64KiB"}},
		{Name: "cache-loss", Description: "caches dropped, deleted and corrupted in mid-pass", run: runCacheLoss},
		{Name: "cache-volume", Description: "cache directories that are full or read-only (needs the right to mount)", run: runCacheVolume},
		{Name: "shared-barrier", Description: "V1 and directory listings right after each write, on one busy gateway, while other nodes fail", run: runSharedBarrier},
		{Name: "tokens", Description: "every single-character change of a token; its lifetime on shifted clocks", run: runTokens},
		{Name: "token-real-clock", Description: "a token after 14 minutes and a full restart, and after 16 minutes", run: runTokenRealClock, isExplicit: true},
	}
}

// beginPass returns a pass over the whole bucket that has received three pages.
func (r *scenarioRun) beginPass() *workload.Pass {
	pass := r.load.NewPass(s3client.ListRequest{MaxKeys: max(1, min(1000, r.options.Load.StableKeyCount/minPassPageCount))})
	for range 3 {
		r.Abort(pass.FetchPage(r.ctx))
	}
	return pass
}

// interruptPass requires a pass to complete after interrupt.
func (r *scenarioRun) interruptPass(interrupt func()) {
	pass := r.beginPass()
	defer pass.Record()
	interrupt()
	r.Abort(pass.FetchRemainingPages(r.ctx))
}

func (r *scenarioRun) restartInMidPass() {
	r.interruptPass(func() { r.restartCluster(func() {}) })
}

func runSmallCache(r *scenarioRun) {
	r.interruptPass(func() { r.sleep(faultDuration) })
	r.interruptPass(func() { r.injectTolerableFault("kill", r.pickTolerableNodes(), r.Kill, r.Start) })
}

func runCacheLoss(r *scenarioRun) {
	r.beginPhase("drop and delete the caches between pages", history.Available)
	pass := r.beginPass()
	for !pass.IsComplete() && r.ctx.Err() == nil {
		r.DropCaches(r.allNodes)
		r.Abort(pass.FetchPage(r.ctx))
	}
	pass.Record()
	r.interruptPass(func() {
		r.DeleteCacheDirectories(r.allNodes)
		r.sleep(faultDuration)
	})
	r.interruptPass(func() { r.restartCluster(func() { r.DeleteCacheDirectories(r.allNodes) }) })
	r.interruptPass(func() {
		r.sleep(faultDuration)
		r.restartCluster(func() {
			fileCount := r.FlipCacheBits(r.allNodes)
			r.require(fileCount > 0, "the cache directories hold no saved block to corrupt")
			r.addMeasurement("flipped a bit in each of %d cache files", fileCount)
		})
	})
}

func runCacheVolume(r *scenarioRun) {
	for _, volume := range []struct {
		name       string
		isReadOnly bool
	}{{"full", false}, {"read-only", true}} {
		r.interruptPass(func() {
			r.beginPhase(volume.name+" cache directories", history.Available)
			r.MountCacheVolumes(r.allNodes, int64(4*config.KiB), volume.isReadOnly)
			r.sleep(faultDuration)
			r.restartCluster(func() {})
		})
		r.UnmountVolumes()
	}
}

// expectTokenRefused requires err to be the answer to a bad token.
func (r *scenarioRun) expectTokenRefused(description string, err error) {
	r.require(s3client.GetStatusCode(err) == http.StatusBadRequest && s3client.GetErrorCode(err) == "InvalidArgument",
		"%s: expected 400 InvalidArgument, actual error: %v", description, err)
}

func runTokens(r *scenarioRun) {
	r.beginPhase("corrupt a token", history.Available)
	pass := r.beginPass()
	token := pass.GetToken()
	for index := 0; index < len(token) && r.ctx.Err() == nil; index++ {
		r.expectTokenRefused("token without one character", pass.SendCorruptedToken(r.ctx, token[:index]+token[index+1:]))
		for character := byte(' '); character <= '~'; character++ {
			if character != token[index] {
				changed := token[:index] + string(character) + token[index+1:]
				r.expectTokenRefused("token "+changed, pass.SendCorruptedToken(r.ctx, changed))
			}
		}
	}
	r.Abort(pass.FetchRemainingPages(r.ctx))
	pass.Record()

	r.skewedClocks = true
	r.checkTokenLifetime(func(age time.Duration, _ time.Time) {
		r.beginPhase("advance the clocks by "+age.String(), "")
		r.SetClockOffset(r.allNodes, age)
	})
}

func runTokenRealClock(r *scenarioRun) {
	r.checkTokenLifetime(func(age time.Duration, issueTime time.Time) {
		r.beginPhase("wait until the token's age is "+age.String(), history.Available)
		r.sleep(time.Until(issueTime.Add(age)))
	})
}

// checkTokenLifetime takes two tokens and restarts the cluster without its
// caches. advanceTime must make them the given age on the clock of every node.
func (r *scenarioRun) checkTokenLifetime(advanceTime func(age time.Duration, issueTime time.Time)) {
	validPass, expiredPass := r.beginPass(), r.beginPass()
	defer validPass.Record()
	defer expiredPass.Record()
	issueTime := time.Now()
	r.restartCluster(func() { r.DeleteCacheDirectories(r.allNodes) })
	advanceTime(validTokenAge, issueTime)
	r.Abort(validPass.FetchRemainingPages(r.ctx))
	advanceTime(expiredTokenAge, issueTime)
	for _, node := range r.allNodes {
		r.expectTokenRefused("expired token", expiredPass.FetchPageThrough(r.ctx, node))
	}
}
