package quic

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"testing"
)

func unhex(s string) []byte {
	p, _ := hex.DecodeString(s)
	return p
}

// The values are those of RFC 9001, appendix A.
func TestKeysMatchTheSpecification(t *testing.T) {
	id := unhex("8394c8f03e515708")
	secret := newInitialSecret(id)
	if client, server := secret.client().iv, secret.server().iv; hex.EncodeToString(client[:]) != "fa044b2f42a3fd3b46fb255c" ||
		hex.EncodeToString(server[:]) != "0ac1493ca1905853b0bba03e" {
		t.Errorf("the Initial IVs are %x and %x", client, server)
	}
	if tag := retryTag(id, unhex("ff000000010008f067a5502a4262b5746f6b656e")); !bytes.Equal(tag, unhex("04a265ba2eff4d829058fb3f0f2496ba")) {
		t.Errorf("the Retry's tag is %x", tag)
	}
	k := newKeys(tls.TLS_CHACHA20_POLY1305_SHA256, newSecret(unhex("9ac312a7f877468ebe69422748ad00a15443f18203a07d6060f688f30f21632b")))
	d := draft{keys: k, kind: oneRTTPacket, number: 654360564, numberSize: 3}
	packet := d.appendTagRoom(append(d.appendHeader(nil, nil, nil, nil), byte(pingFrame)))
	if d.seal(new(scratch), packet); !bytes.Equal(packet, unhex("4cfe4189655e5cd55c41f69080575d7999c25a5bfb")) {
		t.Errorf("the ChaCha20 packet is %x", packet)
	}
	if next := k.updated().secret.bytes(); !bytes.Equal(next, unhex("1223504755036d556342ee9361d253421a826c9ecdf3c7148684b36b714881f9")) {
		t.Errorf("the next secret is %x", next)
	}
}

func TestEitherEndReplacesKeysThatHaveSealedEnough(t *testing.T) {
	for end := range 2 {
		s := newSim(t, nil)
		client, server := s.connect()
		s.hosts[end].endpoint.updateAfter = 10
		seen := map[[12]byte]bool{}
		for range 50 {
			client.roundTrip(10)
			seen[server.app.tx.iv] = true
		}
		if len(seen) < 5 {
			t.Errorf("end %d: %d keys were used", end, len(seen))
		}
	}
}

func TestAConnectionEndsAtTheLimitsOfItsCipher(t *testing.T) {
	s := newSim(t, nil)
	client, server := s.connect()
	server.forgeries = forgeryLimit - 1
	client.inject(append(client.forge(appLevel, 0, wire(pingFrame)), 0))
	client.awaitCode(codeAEADLimit)

	_, server = s.connect()
	server.updateKeys()
	server.app.next += sealLimit // and none of them is acknowledged
	server.wake()
	if server.awaitClose(ProtocolError); server.err.Code != codeAEADLimit {
		t.Error(server.err)
	}
}

func TestASecondKeyUpdateMustWaitForTheFirst(t *testing.T) {
	s := newSim(t, nil)
	client, server := s.connect()
	for range 2 {
		client.updateKeys()
		client.inject(client.forge(appLevel, 0, wire(pingFrame)))
	}
	if server.awaitClose(ProtocolError); server.err.Code != codeKeyUpdate {
		t.Error(server.err)
	}
}
