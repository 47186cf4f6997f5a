package link_test

import (
	"crypto/tls"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/link"
)

func TestAGroupIsBackloggedOnlyWhileItsPeersBytesWait(t *testing.T) {
	group := &link.Group{State: func() []byte { return []byte{0} }}
	reading, goOn := make(chan struct{}, 2), make(chan struct{})
	l := connect(t, link.Options{Notice: func(*link.Batch, []byte) {}}, func(c *tls.Conn) {
		group.Run(link.New(c, link.Options{Notice: func(*link.Batch, []byte) {
			reading <- struct{}{}
			<-goOn
		}}))
	})
	await := func(backlogged bool) {
		for range 10000 {
			if group.SampleBacklog(); group.Backlogged() == backlogged {
				return
			}
			time.Sleep(time.Millisecond)
		}
		t.Errorf("backlogged never became %v", backlogged)
	}
	l.Notify(nil, []byte("read"))
	<-reading
	for range 20 {
		if group.SampleBacklog(); group.Backlogged() {
			t.Fatal("it is backlogged, though all has been read")
		}
	}
	l.Notify(nil, []byte("unread"))
	await(true)
	close(goOn)
	await(false)
}
