package witness

import "testing"

func TestADepositMeetsAStartTwiceAndBearsTwoFailedPeers(t *testing.T) {
	for peers := 2; peers < 20; peers++ {
		q := quorumsOf(peers)
		if q.hear+q.deposit-peers != 2 || 2*q.hear <= peers || peers >= 5 && peers-q.deposit < 2 {
			t.Errorf("%d peers: %+v", peers, q)
		}
	}
}
