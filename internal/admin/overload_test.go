package admin

import "testing"

func TestOverloadNamesTheKeyWithTheMostHeldRequestsOverAllBuckets(t *testing.T) {
	newAccount := func(accessKeyID string, delayedCount, refusedCount uint64) (account AccountUsage) {
		account.AccessKeyID, account.LastSecond.Delayed, account.LastSecond.Refused = accessKeyID, delayedCount, refusedCount
		return account
	}
	if overload := summarizeOverload([]AccountUsage{newAccount("audit", 0, 0)}); overload != nil {
		t.Errorf("expected no overload, actual %+v", overload)
	}
	overload := summarizeOverload([]AccountUsage{newAccount("import", 4, 0), newAccount("audit", 5, 1), newAccount("import", 1, 2)})
	if expected := (Overload{DelayedCount: 10, RefusedCount: 3, AccessKeyID: "import"}); overload == nil || *overload != expected {
		t.Errorf("expected %+v, actual %+v", expected, overload)
	}
}
