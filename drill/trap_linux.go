package drill

import (
	"os"

	seccomp "github.com/elastic/go-seccomp-bpf"
)

// trapFileWrites has the kernel kill this process as soon as it opens any file for writing, wherever that lies.
// The node's platform then logs trappedWords, which searchForPlaintext finds.
func trapFileWrites() error {
	const flagsArgument = 2
	writing := seccomp.Condition{Argument: flagsArgument, Operation: seccomp.BitsSet, Value: uint64(os.O_WRONLY | os.O_RDWR)}
	return seccomp.LoadFilter(seccomp.Filter{
		NoNewPrivs: true,
		Flag:       seccomp.FilterFlagTSync,
		Policy: seccomp.Policy{
			DefaultAction: seccomp.ActionAllow,
			Syscalls: []seccomp.SyscallGroup{{
				Action:             seccomp.ActionKillProcess,
				NamesWithCondtions: []seccomp.NameWithConditions{{Name: "openat", Conditions: seccomp.ArgumentConditions{writing}}},
			}},
		},
	})
}
