apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: blindlot
spec:
  podSelector: {matchLabels: {app.kubernetes.io/name: blindlot}}
  policyTypes: [Ingress]
  ingress:
    # These ports are public, or authenticate their callers.
    - ports:
        - {port: peers}
        - {port: datagrams, protocol: UDP}
        - {port: public}
        - {port: quic, protocol: UDP}
    - ports:
        - {port: admin}
      from:
        - namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: {{ quote .Values.monitoringNamespace }}}}
