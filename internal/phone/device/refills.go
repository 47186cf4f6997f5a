package device

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"path/filepath"
	"time"
)

const (
	// refillsRecord holds refillsVersion (1), and then the Refills as JSON.
	refillsRecord  = "refills"
	refillsVersion = 1
	// batchRecord is written anew with each batch, so that a restore from before a batch must replace its file.
	batchRecord = "batch"
)

// Refills is what a device remembers of its visits to the issuers. One that is missing, damaged or of a later version is the zero Refills.
type Refills struct {
	// Renewed is when refusals last sent the device to an issuer, and RenewedEpoch that of the key at the time.
	Renewed      time.Time `json:"renewed,omitzero"`
	RenewedEpoch uint32    `json:"renewed_epoch,omitempty"`
	// Failed says that since the last batch a question has failed after its tokens were refused, or an app's own storage has lost its stamp.
	Failed bool `json:"failed,omitempty"`
	// Brief says that a client was closed as its only question ended, and that none has asked several since.
	Brief bool `json:"brief,omitempty"`
	// Batch is the stamp of the last batch's record.
	Batch uint64 `json:"batch,omitempty"`
	// Quota is that of the first region. Abroad has each other's, by its tag in hex.
	Quota  Quota             `json:"quota,omitzero"`
	Abroad map[string]*Quota `json:"abroad,omitempty"`

	// Restored says that the storage has been restored or copied since its last batch. Only a Dir can tell.
	Restored bool `json:"-"`
}

// Quota is what issuers have told a device of its account's quota.
type Quota struct {
	// Daily is the number of tokens for a day, or zero if no issuer has said.
	Daily uint32 `json:"daily,omitempty"`
	// Left is the most that issuers would still sign on Day, which is in days since 1970, under the key of Epoch.
	// Ended says that an issuer said that none was left, and ReserveRefused that it signed nothing under one of the coming keys.
	Left           uint32 `json:"left,omitempty"`
	Day            int64  `json:"day,omitempty"`
	Epoch          uint32 `json:"epoch,omitempty"`
	Ended          bool   `json:"ended,omitempty"`
	ReserveRefused bool   `json:"reserve_refused,omitempty"`
	// Ahead counts, by epoch, the tokens that were signed ahead of time and have not been charged to their day.
	Ahead map[uint32]int `json:"ahead,omitempty"`
}

// QuotaAt returns what is known of the quota in the region with a tag, to be read or changed.
func (r *Refills) QuotaAt(tag [8]byte) *Quota {
	if tag == [8]byte{} {
		return &r.Quota
	}
	if r.Abroad == nil {
		r.Abroad = map[string]*Quota{}
	}
	key := hex.EncodeToString(tag[:])
	r.Abroad[key] = cmp.Or(r.Abroad[key], new(Quota))
	return r.Abroad[key]
}

// ReadRefills returns the stored Refills.
func ReadRefills(ctx context.Context, s Storage) (Refills, error) {
	var read Refills
	if err := UpdateRefills(ctx, s, func(r *Refills) { read = *r }); err != nil {
		return Refills{}, err
	}
	return read, nil
}

// UpdateRefills changes the stored Refills. change may be called after ctx has ended.
func UpdateRefills(ctx context.Context, s Storage, change func(*Refills)) error {
	return locked(ctx, s, func() error { return updateRefills(s, change) })
}

// NoteBatch is UpdateRefills for a device that has just bought a batch.
func NoteBatch(ctx context.Context, s Storage, change func(*Refills)) error {
	return locked(ctx, s, func() error {
		if dir, ok := s.(*Dir); ok {
			if err := dir.Save(batchRecord, []byte(time.Now().String())); err != nil {
				return err
			}
		}
		return updateRefills(s, func(r *Refills) {
			r.Batch, r.Failed = batchStamp(s), false
			change(r)
		})
	})
}

func updateRefills(s Storage, change func(*Refills)) error {
	stored, err := s.Load(refillsRecord)
	if err != nil {
		return err
	}
	var r Refills
	if len(stored) == 0 || stored[0] != refillsVersion || json.Unmarshal(stored[1:], &r) != nil {
		r = Refills{}
	}
	r.Restored = r.Batch != 0 && r.Batch != batchStamp(s)
	old, err := json.Marshal(r)
	if err != nil {
		return err
	}
	change(&r)
	data, err := json.Marshal(r)
	if err != nil || bytes.Equal(data, old) {
		return err
	}
	return s.Save(refillsRecord, append([]byte{refillsVersion}, data...))
}

// batchStamp returns a number that no copy of a Dir's batchRecord shares, or zero.
func batchStamp(s Storage) uint64 {
	dir, ok := s.(*Dir)
	if !ok {
		return 0
	}
	record, err := inodeOf(filepath.Join(dir.path, batchRecord))
	if err != nil {
		return 0
	}
	return record.changed + record.number
}
