package serve

import (
	"sync"
	"sync/atomic"
)

var moves atomic.Pointer[map[Endpoint]string]

// Redirect tells this process where each peer that has moved is, in place of what it was told before.
// TLS still checks who answers.
func Redirect(moved map[Endpoint]string) { moves.Store(&moved) }

// followers are told of each new config of the running server.
type followers struct {
	mu     sync.Mutex
	list   []func(any)
	latest any // nil until the config changes
}

// FollowConfig calls use with the server's config, of type C, each time that its
// file changes and is valid. That is how a role learns of added and removed
// peers. A peer that only moved needs no care: Endpoint.Address follows it.
// Calls come one at a time, and must not block.
func FollowConfig[C any](e Env, use func(C)) {
	typed := func(next any) {
		if c, ok := next.(C); ok {
			use(c)
		}
	}
	e.followers.mu.Lock()
	defer e.followers.mu.Unlock()
	e.followers.list = append(e.followers.list, typed)
	typed(e.followers.latest)
}

// LogServers are those from which a server learns the log.
type LogServers struct{ Replicas, Deputies []Endpoint }

// A LogUser is a role's config. Its LogServers are the process's one list of the log's replicas.
type LogUser interface{ LogServers() LogServers }

// FollowLogServers is FollowConfig for whatever calls the log. Each kind of client calls it in its
// constructor, so that no role can leave one of them with the replicas that a restore has replaced.
func FollowLogServers(e Env, use func(LogServers)) {
	FollowConfig(e, func(next LogUser) {
		if servers := next.LogServers(); len(servers.Replicas) > 0 {
			use(servers)
		}
	})
}

// Reconfigure passes a new config to those that follow it.
func (e Env) Reconfigure(next any) {
	e.followers.mu.Lock()
	defer e.followers.mu.Unlock()
	e.followers.latest = next
	for _, use := range e.followers.list {
		use(next)
	}
}
