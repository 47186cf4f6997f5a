package memo

import "larchmere.example/blindlot/internal/verify/manifest"

const extensionLogReplicas manifest.ExtensionType = 35

// LogReplicas names the machines that logged m, in the log's own encoding. It is nil until one has been replaced, or the log restored.
func LogReplicas(m *manifest.Manifest) []byte { return m.Extension(extensionLogReplicas) }

// SetLogReplicas sets what LogReplicas returns.
func SetLogReplicas(m *manifest.Manifest, replicas []byte) {
	m.SetExtension(extensionLogReplicas, replicas)
}
