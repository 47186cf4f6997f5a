package main

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"regexp"
	"strconv"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// user is the unprivileged one that the programs run as.
const user = 65532

// notInTags matches what a version may hold and an image's tag may not.
var notInTags = regexp.MustCompile(`[^\w.-]`)

// writeImages writes one image for the operator and the auditors, and one for the relays' party, which can open no message.
func (r release) writeImages() error {
	if err := r.writeImage("blindlot", "blindlot-node"); err != nil {
		return err
	}
	return r.writeImage("blindlot-relay")
}

// writeImage writes an OCI layout, as a tar file. The image has one layer, and is named for the program that it runs.
func (r release) writeImage(program string, others ...string) error {
	root := tree{"tmp/": {mode: 0o1777}, "data/": {mode: 0o700, owner: user}}
	root.add("etc/ssl/certs/ca-certificates.crt", publicAuthorities(), plain)
	if err := r.addPrograms(root, "usr/local/bin/", append(others, program)...); err != nil {
		return err
	}
	rootTar, err := root.tar("", r.date)
	if err != nil {
		return err
	}
	compressed, err := compress(rootTar)
	if err != nil {
		return err
	}

	layout := tree{}
	platform := oci.Platform{OS: r.system, Architecture: r.arch}
	layer := addBlob(layout, oci.MediaTypeImageLayerGzip, compressed)
	config := addBlob(layout, oci.MediaTypeImageConfig, encode(oci.Image{
		Created: &r.date, Platform: platform,
		RootFS: oci.RootFS{Type: "layers", DiffIDs: []digest.Digest{digest.FromBytes(rootTar)}},
		Config: oci.ImageConfig{
			User: strconv.Itoa(user) + ":" + strconv.Itoa(user), WorkingDir: "/data",
			Env: []string{"PATH=/usr/local/bin"}, Entrypoint: []string{"/usr/local/bin/" + program},
			Labels: map[string]string{oci.AnnotationVersion: r.version, oci.AnnotationRevision: r.commit, oci.AnnotationLicenses: "Apache-2.0"},
		},
	}))
	schema := specs.Versioned{SchemaVersion: 2}
	manifest := addBlob(layout, oci.MediaTypeImageManifest, encode(oci.Manifest{
		Versioned: schema, MediaType: oci.MediaTypeImageManifest, Config: config, Layers: []oci.Descriptor{layer},
	}))
	tag := notInTags.ReplaceAllString(r.version, "-")
	manifest.Platform = &platform
	manifest.Annotations = map[string]string{oci.AnnotationRefName: tag, "io.containerd.image.name": "docker.io/library/" + program + ":" + tag}
	layout.add(oci.ImageIndexFile, encode(oci.Index{Versioned: schema, MediaType: oci.MediaTypeImageIndex, Manifests: []oci.Descriptor{manifest}}), plain)
	layout.add(oci.ImageLayoutFile, encode(oci.ImageLayout{Version: oci.ImageLayoutVersion}), plain)
	// Docker's older store loads an image by this file, and not by the index.
	layout.add("manifest.json", encode([]map[string]any{{
		"Config": blobPath(config), "Layers": []string{blobPath(layer)}, "RepoTags": []string{program + ":" + tag},
	}}), plain)

	data, err := layout.tar("", r.date)
	if err != nil {
		return err
	}
	return r.write(fmt.Sprintf("%s-%s-%s-%s.oci.tar", program, r.version, r.system, r.arch), data)
}

// publicAuthorities returns Mozilla's roots, as pinned by go.mod, for calls to identity providers, witnesses and relays.
// A PEM file cannot say that a root is trusted only in part, so those are left out.
func publicAuthorities() (file []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			file = append(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return file
}

func addBlob(layout tree, mediaType string, data []byte) oci.Descriptor {
	blob := oci.Descriptor{MediaType: mediaType, Digest: digest.FromBytes(data), Size: int64(len(data))}
	layout.add(blobPath(blob), data, plain)
	return blob
}

func blobPath(blob oci.Descriptor) string {
	return oci.ImageBlobsDir + "/sha256/" + blob.Digest.Encoded()
}

func digestOf(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // the specification's types always encode
	}
	return data
}
