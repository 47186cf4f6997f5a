package mirror

// NewSparingWith is NewSparing with a test's client for the deputies.
var NewSparingWith = newSparing
