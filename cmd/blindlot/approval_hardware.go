package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/audit/collateral"
	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/audit/survey"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/view"
)

// A hardwareEdit is what the flags of "approval draft" say of confidential hardware.
type hardwareEdit struct {
	changes    []func(*evidence.Terms) error
	collateral string
	despite    manifest.Roster
}

func (e *hardwareEdit) declare(fs *flag.FlagSet) {
	change := func(name, usage string, apply func(*evidence.Terms, string) error) {
		fs.Func(name, usage+"; may be repeated", func(text string) error {
			e.changes = append(e.changes, func(t *evidence.Terms) error {
				if err := apply(t, text); err != nil {
					return usageError("--%s: %v", name, err)
				}
				return nil
			})
			return nil
		})
	}
	change("add-image", "accept this platform `image`, as KIND:HEX", func(t *evidence.Terms, text string) error {
		image, err := parseImage(text)
		if !slices.Contains(t.Images, image) {
			t.Images = append(t.Images, image)
		}
		return err
	})
	change("drop-image", "take this `image` out", func(t *evidence.Terms, text string) error {
		image, err := parseImage(text)
		if err == nil && !slices.Contains(t.Images, image) {
			err = errors.New("the approval in force does not list that image")
		}
		t.Images = slices.DeleteFunc(t.Images, func(i evidence.ApprovedImage) bool { return i == image })
		return err
	})
	change("floor", "a product's least patch `level`, such as sev-snp:genoa=10,0,23,84, or with =none refuse the product", setFloor)
	fs.StringVar(&e.collateral, "collateral", "", collateralUsage)
	fs.Func("despite", "draft it though the hardware of these `seats` fails the checks", func(text string) error { return joinSeats(&e.despite, text) })
}

const collateralUsage = "the `folder` with the vendors' revocation lists and collateral, for a fleet that demands hardware"

func parseImage(text string) (i evidence.ApprovedImage, err error) {
	kind, digits, _ := strings.Cut(text, ":")
	if err = i.Kind.UnmarshalText([]byte(kind)); err == nil {
		err = i.Image.UnmarshalText([]byte(digits))
	}
	return i, err
}

func formatImage(i evidence.ApprovedImage) string { return fmt.Sprintf("%s:%x", i.Kind, i.Image) }

var intelProduct = regexp.MustCompile(`^tdx:[0-9a-f]{12}-\d+$`)

func setFloor(t *evidence.Terms, text string) error {
	name, numbers, _ := strings.Cut(text, "=")
	kind, product, _ := strings.Cut(name, ":")
	count := map[string]int{"sev-snp:milan": 4, "sev-snp:genoa": 4, "sev-snp:turin": 5}[name]
	if intelProduct.MatchString(name) {
		count = 34
	}
	f := evidence.Floor{Product: product}
	if count == 0 || f.Kind.UnmarshalText([]byte(kind)) != nil {
		return fmt.Errorf(`%q is no product: "blindlot evidence report" prints a machine's`, name)
	}
	if i := t.FloorOf(f.Kind, product); i >= 0 {
		t.Floors = slices.Delete(t.Floors, i, i+1)
	} else if numbers == "none" {
		return fmt.Errorf("the approval in force has no floor for %s", name)
	}
	if numbers == "none" {
		return nil
	}
	for number := range strings.SplitSeq(numbers, ",") {
		level, err := strconv.ParseUint(number, 10, 16)
		isMitigation := f.Kind == evidence.SEVSNP && level <= 1 && len(f.Patch) < count+64
		if err != nil || strings.Count(numbers, ",") < count-1 || len(f.Patch) >= count && !isMitigation {
			return fmt.Errorf("a patch level of %s is %d numbers, with commas between them; for sev-snp a 0 or 1 for each mitigation may follow", name, count)
		}
		f.Patch = append(f.Patch, uint16(level))
	}
	for len(f.Patch) > count && f.Patch[len(f.Patch)-1] == 0 { // A report's level ends with its last mitigation.
		f.Patch = f.Patch[:len(f.Patch)-1]
	}
	t.Floors = append(t.Floors, f)
	return nil
}

func formatFloor(f evidence.Floor) string {
	return fmt.Sprintf("%s:%s=%s", f.Kind, f.Product, strings.ReplaceAll(strings.Trim(fmt.Sprint(f.Patch), "[]"), " ", ","))
}

func printTerms(w io.Writer, a *manifest.Approval) {
	terms, err := a.Hardware()
	if err != nil {
		fmt.Fprintf(w, "  %v\n", err)
	}
	for _, image := range terms.Images {
		fmt.Fprintf(w, "  platform image %s\n", formatImage(image))
	}
	for _, floor := range terms.Floors {
		fmt.Fprintf(w, "  patch floor %s\n", formatFloor(floor))
	}
}

// apply changes a draft's terms, and then holds the live and the joining seats to them and to the vendors' collateral.
func (e *hardwareEdit) apply(ctx context.Context, next *manifest.Approval, log *view.Snapshot) error {
	terms, err := next.Hardware()
	for _, change := range e.changes {
		if err == nil {
			err = change(&terms)
		}
	}
	if err == nil && e.changes != nil {
		err = amend.SetHardware(next, terms)
	}
	if err != nil || !log.Root().Hardware {
		return err
	}
	if !next.Has(manifest.AnnexHardware) {
		return usageError("the trust root demands hardware, so give --add-image and --floor")
	}
	return e.check(ctx, next, log)
}

func (e *hardwareEdit) check(ctx context.Context, next *manifest.Approval, log *view.Snapshot) (err error) {
	client := monitor.NewClient(log.Root())
	defer client.CloseIdleConnections()
	s := survey.Survey{Log: log, Fetch: survey.ThroughRelays(client, log), Approval: next, Now: time.Now()}
	if e.collateral != "" {
		s.Collateral, err = collateral.Load(e.collateral)
	} else if !log.Root().Development() {
		err = usageError("the trust root demands hardware, so give --collateral")
	}
	if err != nil {
		return err
	}
	var failing manifest.Roster
	var lines []string
	problems := s.Run(ctx)
	if unseen := s.Unseen(); unseen.Len() > 0 && drafting.TightensTerms(log.Manifest().Approval, next) {
		problems = append(problems, survey.Problem{Seats: unseen, Err: errors.New("not live, so not checked against the stricter terms; if off shift, draft when the whole roster serves")})
	}
	for _, p := range problems {
		if errors.Is(p.Err, collateral.ErrRevoked) {
			return fmt.Errorf("nothing was written, for %v\nPhones accept a revoked device, so --despite would leave those seats in. Take them out with \"seat retire\" or --drop-seats", p)
		}
		failing, lines = failing.With(p.Seats), append(lines, p.String())
	}
	if failing.Without(e.despite).Len() == 0 {
		return nil
	}
	return fmt.Errorf("under that approval the hardware of %d seats fails, so nothing was written:\n  %s\nMend them, take them out with \"seat out\" or --drop-seats, or add --despite %s",
		failing.Len(), strings.Join(lines, "\n  "), failing)
}
