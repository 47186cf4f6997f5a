# The last timings

Each target beside its newest figure follows, once the runs have ended.
