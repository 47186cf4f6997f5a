// The build copies the script itself from Go, whose version it must match.
export {};
