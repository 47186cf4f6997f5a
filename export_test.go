package blindlot

// NewWatched is New for a client whose draws and attempts a test wants to see.
var NewWatched = newClient
