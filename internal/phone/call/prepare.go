package call

import (
	"bytes"
	"cmp"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/timing"
)

// A Draft is a question that is partly written. Final says that its Model is the question's, even if it is empty.
type Draft struct {
	Question
	Final bool
}

// minPhoto is the size below which a draft is not worth uploading, and is likely to be text that will change.
const minPhoto = 32 << 10

// photo returns the stretch of a draft, after its first skip bytes, that is worth sending ahead, or nil:
// all of a plain question, or the longest run of a chat's JSON without a quotation mark, which is a photo's data.
func (d *Draft) photo(skip int) []byte {
	largest := d.Request.Body
	if d.Chat {
		largest = nil
		for piece := range bytes.SplitSeq(d.Request.Body[min(skip, d.Prompt):], []byte(`"`)) {
			if len(piece) >= len(largest) {
				largest = piece
			}
		}
	}
	if len(largest) < minPhoto {
		return nil
	}
	return largest[:min(len(largest), layout.MaxPart)]
}

// A Plan is to fetch one seat's bundle, and to upload any photo to it.
type Plan struct {
	// The seat is a chat's if tie is set, and otherwise that of the held draw, which has yet to be made if pick is nil.
	tie   draw.TieID
	pick  *draw.Pick
	photo []byte
	made  time.Time
	model string

	// With a photo, the driver must set these two. A question calls Adopted if it counts on the upload, which must then
	// outlast the preparation's own time, and Stop to have the preparation aborted. Neither may block.
	Adopted, Stop func()
}

// HasPhoto reports whether the plan is to upload one.
func (p Plan) HasPhoto() bool { return p.photo != nil }

// Plans returns what Prepare should try in turn: a draw for a new question, and the seat of the newest chat for its
// next turn. An empty model stands for that of the last request.
// draft may be nil. If it is not, Plans claims from st, which must then be a copy that is never stored.
func (d *Device) Plans(now Time, st *device.State, model string, draft *Draft) (plans []Plan) {
	if draft == nil || !draft.Final {
		model = cmp.Or(model, d.lastModel)
	}
	draws := &st.Draws
	memory, _ := view.ParseMemory(st.Trust.Memory) // The preparation's first Update meets the error again.
	pool, known := d.firstChoice(memory.Pools(), model)
	if !known {
		return nil
	}
	d.kept.keepHeld(now, draws)
	mayDraw, held := draws.CanPrepare(pool, now.Wall), draws.In(pool).Held
	tie, chatSeat, hasChat := draws.NewestChat(pool, now.Wall)
	var photo, chatPhoto []byte
	if draft != nil {
		if seating := draws.Claim(draft.Content.In(pool), now.Wall); seating.Kind == draw.Later || seating.Kind == draw.Retry {
			tie, chatSeat, hasChat = seating.Tie, seating.Pick, true
			chatPhoto, mayDraw = draft.photo(d.kept.historySize(now, seating, draft)), false
		} else {
			photo = draft.photo(0)
		}
	}
	if mayDraw {
		plans = append(plans, Plan{photo: photo, model: model})
	} else if held != nil {
		plans = append(plans, Plan{pick: new(held.Pick), photo: photo, model: model})
	}
	if hasChat {
		plans = append(plans, Plan{tie: tie, pick: &chatSeat, photo: chatPhoto, made: now.Wall, model: model})
	}
	return plans
}

// A preparation is the work of Prepare for one seat. The draw itself is in the device's state,
// so it stands whatever becomes of this.
type preparation struct {
	// tie and pick are set once kept has it on offer. tie is zero for a held draw.
	tie       draw.TieID
	pick      draw.Pick
	recipient *view.Recipient // nil until the bundle is verified
	// part is nil unless an upload has begun. span is its content, upload its newest request, and stored says that the seat has it.
	part   *seal.Part
	span   []byte
	upload *Request
	stored bool

	adopt, stop func() // the Plan's
	over        bool   // its call is closed, so nothing more will come of it
	follower    Driver // of the question that has taken it. Nil once it is over, so that the question can be freed
}

func (p *preparation) wakeFollower() {
	if p.follower != nil {
		p.follower.Wake()
	}
}

// prepared is a call's part in a preparation.
type prepared struct {
	// work is the preparation that the call makes, or that a question took with its present seat, or nil.
	work *preparation
	// adopted is the one whose upload the question has counted on, or nil. It is stopped when the question closes.
	adopted *preparation
	// A question waits for the bundle and the upload that work has under way, but only the first time.
	followedBundle, followsUpload bool
	// span is the stretch of the body that may travel ahead.
	span []byte
}

// stopUpload ends the one that the question has adopted, if any.
func (p *prepared) stopUpload() {
	if p.followsUpload = false; p.adopted != nil {
		p.adopted.stop()
	}
}

// Prepare returns the call for a plan and the Update with which it must begin, or nil if there is no need for it now.
// The driver must Close the call. A failure needs no report: the question will meet it again, or will not need to.
func (d *Device) Prepare(now Time, driver Driver, plan Plan) (*Call, *Update) {
	// A sender's next request may open a chat, and then takes only a bundle that no request has used.
	used := plan.tie != 0 && plan.pick.Daily && d.kept.forChat == nil
	bundleIsOld := used || plan.tie != 0 && plan.made.Sub(d.kept.chats[plan.tie].at) > timing.PreparedHold
	needed := plan.pick == nil || bundleIsOld || d.kept.lacksPart(plan.tie, *plan.pick, plan.photo)
	if d.Asking() || !needed {
		return nil, nil
	}
	c := d.Begin(now, driver, question.Call{Goal: question.Prepare, PartSize: len(plan.photo), Admission: d.NeedsAdmission(now)})
	c.question.Model = plan.model
	c.prepared = prepared{work: &preparation{stop: plan.Stop, adopt: plan.Adopted}, span: plan.photo}
	return c, &Update{call: c, then: func(_ Time, err error) {
		if err == nil && plan.pick != nil {
			d.kept.offer(c.prepared.work, plan.tie, *plan.pick)
			c.prepareSeat(*plan.pick, plan.tie != 0)
		}
	}}
}

// prepareSeat makes a seat that of a preparation. No question holds it yet.
func (c *Call) prepareSeat(pick draw.Pick, ofChat bool) {
	c.seat.seating = draw.Seating{Pick: pick, Kind: draw.Prepared}
	c.machine.Seated(question.Seating{Later: ofChat, Part: c.prepared.span != nil})
}

// ForgetPart frees a preparation's photo. Call it timing.PartLife after the preparation's end, if it had one.
func (c *Call) ForgetPart(Time) {
	p := c.prepared.work
	p.part, p.span, p.upload = nil, nil, nil
}

// adopt takes what Prepare has got for the question's seat, if anything. If that includes
// a part of this question's body, it says so in s.
func (c *Call) adopt(p *preparation, s *question.Seating) {
	if p == nil {
		return
	}
	c.prepared.work, c.requests.reached = p, true
	if !p.over {
		p.follower = c.driver
	}
	if p.recipient != nil {
		c.seat.recipient = p.recipient
	}
	if p.part == nil {
		return
	}
	if !bytes.Contains(c.question.Request.Body[c.seat.history.size:], p.span) {
		p.stop() // Its upload would only take the link from the question's own.
		return
	}
	p.adopt()
	c.question.Request.Part, c.seat.exposure = p.part, p.upload.exposure
	c.prepared.adopted, c.prepared.span, c.prepared.followsUpload = p, p.span, !p.stored
	s.Part, s.PartStored, s.PartSize = true, p.stored, len(p.span)
}

// signEvery is how often a question hears that its preparation is still uploading.
const signEvery = timing.RelayHeartbeat / 2

// followPreparation lets a request that Prepare has under way stand for the question's first of its kind.
func (c *Call) followPreparation(now Time, r *request, s question.Send) bool {
	p := c.prepared.work
	switch {
	case c.goal != question.Answer || p == nil:
		return false
	case s.Need == question.Bundle && !c.prepared.followedBundle && !s.WithView && c.seat.recipient == nil:
		c.prepared.followedBundle = true
	case s.Need == question.Part && c.prepared.followsUpload:
		c.prepared.followsUpload = false
		// The preparation watches its own upload. But a stock relay gives it no sign, and only the question hears the node.
		if p.upload != nil && (p.upload.Stock || c.device.NoHeartbeats) {
			r.meter = p.upload
		} else {
			r.nextSign = now.Steady.Add(signEvery)
		}
	default:
		return false
	}
	r.carrier, r.work = followsPrepare, p
	if r.meter != nil {
		c.machine.Sent(r.id, r.meter.Server, true)
	} else {
		c.machine.Sent(r.id, "", false)
	}
	return true
}

// hearPreparation tells the Machine any news of the request that r follows, and reports whether there was some.
func (c *Call) hearPreparation(now Time, r *request) bool {
	switch p := r.work; {
	case r.need == question.Bundle && p.recipient != nil:
		c.drop(r.id)
		c.seat.recipient = p.recipient
		c.machine.Replied(now.Steady, r.id, p.recipient.Bundle())
	case r.need == question.Part && p.over && p.stored:
		c.drop(r.id)
		c.machine.Replied(now.Steady, r.id, nil)
	case p.over:
		c.fail(now, r.id, question.Fault{Cause: question.Outdated})
	case !r.nextSign.IsZero() && !now.Steady.Before(r.nextSign):
		r.nextSign = now.Steady.Add(signEvery)
		c.machine.Heard(now.Steady, r.id)
	default:
		return false
	}
	return true
}
