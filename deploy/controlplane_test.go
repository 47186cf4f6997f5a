package deploy

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
)

const (
	kubeconfig = "/run/kubeconfig"
	zoneLabel  = "topology.kubernetes.io/zone"
)

// nodeZones is the manual's value "zones".
var nodeZones = map[string]string{"zone-1": "eu-west-1a", "zone-2": "eu-west-1b", "zone-3": "eu-west-1c"}

// startControlPlane starts Kubernetes with no kubelet, and tells it of two nodes in each zone and some disks.
func (s *site) startControlPlane() {
	s.exec("openssl", "genrsa", "-out", "/run/accounts.key", "2048")
	s.must(os.WriteFile("/run/tokens.csv", []byte("test,admin,1,system:masters\n"), 0o600))
	s.must(os.WriteFile(kubeconfig, []byte(`{"apiVersion": "v1", "kind": "Config", "current-context": "test",
		"clusters": [{"name": "test", "cluster": {"server": "https://127.0.0.1:6443", "certificate-authority": "/run/certs/apiserver.crt"}}],
		"users": [{"name": "test", "user": {"token": "test"}}], "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}`), 0o600))
	start := func(command string) { s.spawn(strings.Fields(command)[0], strings.Fields(command)...) }
	start("etcd --data-dir /run/etcd")
	start(`kube-apiserver --etcd-servers http://127.0.0.1:2379 --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --endpoint-reconciler-type none
		--cert-dir /run/certs --token-auth-file /run/tokens.csv --authorization-mode RBAC --service-cluster-ip-range 10.99.0.0/24
		--service-account-key-file /run/accounts.key --service-account-signing-key-file /run/accounts.key --service-account-issuer https://test.invalid
		--disable-admission-plugins TaintNodesByCondition`)
	s.eventually(func() error {
		_, err := s.tryAs("", "kubectl get --raw /readyz")
		return err
	})
	const client = " --kubeconfig " + kubeconfig + " --secure-port 0 --leader-elect=false --kube-api-qps 500"
	start("kube-controller-manager --controllers statefulset,job,disruption,serviceaccount,garbagecollector,persistentvolume-binder,pvc-protection" + client)
	start("kube-scheduler" + client)
	start("kubectl proxy --port 8001")
	s.eventually(func() error { return callAPI(http.MethodGet, "nodes", "", nil) })

	for _, zone := range nodeZones {
		for i := range 2 {
			s.must(callAPI(http.MethodPost, "nodes", fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"kubernetes.io/hostname": %[1]q, %q: %q}},
				"status": {"allocatable": {"cpu": "64", "memory": "256Gi", "pods": "110"}}}`, fmt.Sprint(zone, "-", i), zoneLabel, zone), nil))
		}
	}
	for i := range 2 * len(s.topology.Machines) {
		s.must(callAPI(http.MethodPost, "persistentvolumes", fmt.Sprintf(`{"metadata": {"name": "disk-%d"},
			"spec": {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}}`, i), nil))
	}
}

// callAPI calls Kubernetes' core API, and decodes the reply unless that is nil.
func callAPI(method, path, body string, reply any) error {
	req, err := http.NewRequest(method, "http://127.0.0.1:8001/api/v1/"+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	if method == http.MethodPatch {
		req.Header.Set("Content-Type", "application/merge-patch+json")
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if resp.StatusCode/100 != 2 {
		return fmt.Errorf("%s %s: %s", method, path, text)
	} else if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(text, reply)
}

func list[T any](path string) ([]T, error) {
	var reply struct{ Items []T }
	err := callAPI(http.MethodGet, path, "", &reply)
	return reply.Items, err
}

type metadata struct {
	Name, Namespace, UID, ResourceVersion, DeletionTimestamp string
	Labels, Annotations                                      map[string]string
}

type pod struct {
	Metadata metadata
	Spec     struct {
		NodeName, RestartPolicy string
		SecurityContext         struct{ RunAsUser, RunAsGroup, FSGroup int }
		Containers              [1]container
		Volumes                 []volume
	}
}

type container struct {
	Image         string
	Command, Args []string
	Ports         []struct {
		Name, Protocol string
		ContainerPort  int
	}
	VolumeMounts                                []struct{ Name, MountPath string }
	StartupProbe, LivenessProbe, ReadinessProbe probe
}

type probe struct{ HTTPGet struct{ Path, Port string } }

type volume struct {
	Name   string
	Secret struct {
		SecretName  string
		DefaultMode os.FileMode
	}
	PersistentVolumeClaim struct{ ClaimName string }
}

type secret struct {
	Metadata metadata
	Data     map[string][]byte
}

type service struct {
	Metadata metadata
	Spec     struct {
		ClusterIP                string
		Selector                 map[string]string
		PublishNotReadyAddresses bool
		Ports                    []struct {
			Protocol, TargetPort string
			Port                 int
		}
	}
}

// port returns the number of a named port, or 0.
func (c container) port(name, protocol string) int {
	for _, p := range c.Ports {
		if p.Name == name && p.Protocol == protocol {
			return p.ContainerPort
		}
	}
	return 0
}

func (s service) selects(p pod) bool {
	for label, value := range s.Spec.Selector {
		if p.Metadata.Labels[label] != value {
			return false
		}
	}
	return s.Metadata.Namespace == p.Metadata.Namespace
}
