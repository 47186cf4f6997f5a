"""Wrote the PDFs in files/, for files_test.go. It needs pikepdf, ReportLab, fpdf2 and Pillow, and DejaVu's fonts."""

import io
import re
from pathlib import Path

import fpdf
import pikepdf
from pikepdf import Array, Dictionary, Name, String
from PIL import Image, ImageDraw, ImageFont
from reportlab.pdfgen.canvas import Canvas

DEJAVU = "/usr/share/fonts/truetype/dejavu/DejaVuSans.ttf"
RESULTS = [f"Test {i}: {i * 7919 % 1009 / 10} mmol/L, sample {i * 104729 % 99991}" for i in range(50)]
SPOT = [300, 690, 540, 720]  # where each case puts what must arrive


def keep(name, file, **options):
    if isinstance(file, pikepdf.Pdf):
        file = saved(file, **options)
    Path("files", name + ".pdf").write_bytes(file)


def saved(document, **options):
    out = io.BytesIO()
    document.save(out, **options)
    return out.getvalue()


def font(name, **more):
    return Dictionary(**{"Type": Name.Font, "Subtype": Name.Type1, "BaseFont": Name("/" + name), **more})


def symbolic(name):
    descriptor = Dictionary(Type=Name.FontDescriptor, FontName=Name("/" + name), Flags=4)
    return font(name, Subtype=Name.TrueType, FontDescriptor=descriptor, FirstChar=32, LastChar=255, Widths=[800] * 224)


def composite():
    descendant = font("ArialMT", Subtype=Name.CIDFontType2)
    return font("ArialMT", Subtype=Name.Type0, Encoding=Name("/Identity-H"), DescendantFonts=[descendant])


def line(text, x=60, y=700, size=14, name="H"):
    return f"BT /{name} {size} Tf {x} {y} Td ({text}) Tj ET\n"


def paper(drawing="", size=(595, 842), **fonts):
    document = pikepdf.new()
    page = document.add_blank_page(page_size=size)
    page.Resources = Dictionary(Font=Dictionary(H=font("Helvetica", Encoding=Name.WinAnsiEncoding), **fonts))
    page.Contents = document.make_stream(drawing.encode("latin-1"))
    return document


def glyphs(text, of, before=""):
    return paper(line("Dose:") + before + line(text, 300, size=24, name="F"), F=of)


def marked(words="Dose:", stored=None, form=None, **keys):
    document = paper(line(words, 60 if words == "Dose:" else 300))
    mark = document.make_indirect(Dictionary(Type=Name.Annot, F=4, Rect=SPOT, **keys))
    document.pages[0].Annots = Array([mark])
    if stored:
        resources = document.pages[0].Resources
        picture = document.make_stream(stored.encode(), Subtype=Name.Form, BBox=[0, 0, 240, 30], Resources=resources)
        mark.AP = Dictionary(N=picture)
    if form is not None:
        document.Root.AcroForm = Dictionary(Fields=[mark], DA=String("/Helv 0 Tf 0 g"), **form)
    return document


def field(value, kind=Name.Tx, **keys):
    return marked(Subtype=Name.Widget, FT=kind, T=String("dose"), V=value, DA=String("/Helv 24 Tf 0 g"), **keys)


def scan(mode, **options):
    sheet = Image.new(mode, (827, 1169), "white")
    ImageDraw.Draw(sheet).text((80, 80), "\n".join(RESULTS[:4]), "black", ImageFont.truetype(DEJAVU, 28))
    out = io.BytesIO()
    sheet.save(out, "PDF", resolution=100, **options)
    return out.getvalue()


def holed(file, stream):
    """Zero 100 bytes in the middle of the stream that a function picks from the first page."""
    with pikepdf.open(io.BytesIO(file)) as document:
        packed = stream(document.pages[0]).read_raw_bytes()
    at = file.index(packed) + len(packed) // 2
    return file[:at] + bytes(100) + file[at + 100 :]


def image_of(page):
    return next(iter(page.Resources.XObject.values()))


def ordinary():
    out = io.BytesIO()
    canvas = Canvas(out)
    for i, name in enumerate(["Helvetica", "Helvetica-Bold", "Times-Roman", "Courier"]):
        canvas.setFont(name, 14)
        canvas.drawString(60, 780 - 24 * i, "Levothyroxine 50 µg, 37.2 °C ± 0.1, ½ tablet, LDL ≤ 3.0")
    canvas.grid([60, 200, 500], [660, 630, 600])
    canvas.drawInlineImage(Image.linear_gradient("L").resize((16, 16)), 60, 450, 100, 100)
    canvas.showPage()
    canvas.drawString(60, 720, "Allergies:")
    canvas.acroForm.textfield(name="allergies", value="Penicillin", x=150, y=710, width=200, height=24)
    canvas.acroForm.checkbox(name="pregnant", checked=True, x=150, y=670)
    canvas.acroForm.choice(name="blood", value="AB", options=["A", "AB"], x=150, y=620)
    canvas.save()
    keep("report-and-form", out.getvalue())
    with pikepdf.open(out) as document:
        packed = pikepdf.ObjectStreamMode.generate
        keep("locked-against-editing", document, encryption=pikepdf.Encryption(owner="x"), object_stream_mode=packed)
        keep("linearized", document, linearize=True)
    keep("after-a-byte-order-mark", b"\xef\xbb\xbf\r\n" + out.getvalue())

    embedded = fpdf.FPDF()
    embedded.add_page()
    embedded.add_font("DejaVu", fname=DEJAVU)
    embedded.set_font("DejaVu", size=14)
    embedded.multi_cell(0, text="Гемоглобин ≥ 120\nT-score \N{MINUS SIGN}2.8, 1⅓ tab ☑")
    keep("embedded-font", bytes(embedded.output()))
    keep("scan-jpeg", scan("L", quality=30))
    keep("scan-fax", scan("1"))
    keep("recognised-words", glyphs("ab", symbolic("Webdings"), "3 Tr "))


def fonts():
    keep("symbol-mt", glyphs("m", symbolic("SymbolMT")))
    keep("symbol-bold", glyphs("m", symbolic("Symbol,Bold")))
    keep("wingdings", glyphs("\xfe", symbolic("Wingdings-Regular")))
    keep("webdings", glyphs("a", symbolic("Webdings")))
    for name, glyph in {"greater-equal": "greaterequal", "cyrillic": "afii10024", "nameless-glyph": "g417"}.items():
        keep(name, glyphs("\1 50", font("Helvetica-Bold", Encoding=Dictionary(Differences=[1, Name("/" + glyph)]))))
    keep("glyph-numbers", glyphs("\0\x24", composite()))
    for name, character in {"numbered-mu": "00b5", "numbered-greater-equal": "2265"}.items():
        document = glyphs("\0\x24", composite())
        table = f"1 beginbfchar <0024> <{character}> endbfchar".encode()
        document.pages[0].Resources.Font.F.ToUnicode = document.make_stream(table)
        keep(name, document)


def fields():
    keep("field-without-form", field(String("Penicillin"), stored=line("Penicillin", 2, 8, 24)))
    keep("field-with-minus", field(String("\N{MINUS SIGN}"), form={}))
    keep("field-stale", field(String("Ж ≥ 1⅓"), stored=line("old", 200, 8), form={"NeedAppearances": True}))
    keep("field-ticked", field(Name.Yes, Name.Btn, form={}))
    keep("field-overfull", field(String("Penicillin, " * 60), form={}))
    keep("field-in-chinese", field(String("青霉素"), form={}))


def marks():
    keep("typed", marked(Subtype=Name.FreeText, Contents=String("Corrected: 1 mg"), DA=String("/Helv 14 Tf 0 g")))
    thick = {"C": [0, 0, 0], "BS": Dictionary(W=2)}
    keep("struck", marked("10 mg", Subtype=Name.Line, L=[300, 705, 540, 705], **thick))
    keep("polyline", marked(Subtype=Name.PolyLine, Vertices=[300, 690, 420, 720, 540, 690], **thick))
    corners = [300, 690, 540, 690, 540, 720, 300, 720]
    keep("covered", marked("Quillfeather", Subtype=Name.Polygon, Vertices=corners, IC=[0, 0, 0]))
    keep("covered-by-square", marked("Quillfeather", Subtype=Name.Square, IC=[0, 0, 0]))
    keep("stamped", marked(Subtype=Name.Stamp, Name=Name.Expired))
    keep("sticky-note", marked(Subtype=Name.Text, Contents=String("Stop warfarin on Monday")))
    keep("note-with-emoji", marked(Subtype=Name.Text, Contents=String("Fine \N{THUMBS UP SIGN}")))
    for name, rich in ("typed-power", "10<sup>9</sup>"), ("typed-and-struck", "<s>10</s>9"):
        words = {"Contents": String("109"), "RC": String(f"<body><p>{rich}</p></body>")}
        keep(name, marked(Subtype=Name.FreeText, DA=String("/Helv 24 Tf 0 g"), **words))
    link = saved(marked(Subtype=Name.Link))
    keep("deleted-mark", re.sub(rb"/Annots \[ \d 0 R", b"/Annots [ 9 0 R", link))
    mark = re.search(rb"\d 0 obj\n<< /F 4.*?endobj", link, re.DOTALL)[0]
    keep("hole-for-mark", link.replace(mark, bytes(len(mark))))
    keep("unapplied-redaction", marked("Quillfeather", Subtype=Name.Redact))


def buttons(value, states, **keys):
    """Make a field with a button in each half of the spot. States maps each one's name for on to its state."""
    document = paper(line("Dose:"))
    parent = document.make_indirect(Dictionary(FT=Name.Btn, T=String("dose"), V=value, **keys))
    on, off = (document.make_stream(ink, Subtype=Name.Form, BBox=[0, 0, 1, 1]) for ink in (b"0 0 1 1 re f", b""))
    parent.Kids = document.pages[0].Annots = [
        document.make_indirect(
            Dictionary(Subtype=Name.Widget, Parent=parent, Rect=[x, 690, x + 120, 720], AS=Name(state))
        )
        for x, state in zip((300, 420), states.values(), strict=False)
    ]
    for kid, name in zip(parent.Kids, states, strict=True):
        kid.AP = Dictionary(N=Dictionary({name: on, "/Off": off}))
    document.Root.AcroForm = Dictionary(Fields=[parent], NeedAppearances=True)
    return document


def redrawn():
    keep("button-with-old-value", buttons(Name.Off, {"/Yes": "/Yes"}))
    keep("button-with-old-state", buttons(Name.Yes, {"/Yes": "/Off"}))
    keep("radio-with-old-value", buttons(Name.No, {"/Yes": "/Yes", "/No": "/Off"}, Ff=1 << 15))
    keep("boxes-from-the-right", field(String("8"), form={}, Ff=1 << 24, MaxLen=4, Q=2))
    keep("boxes-padded", field(String("   8"), form={}, Ff=1 << 24, MaxLen=4))

    with_minus = font("Helvetica", Encoding=Dictionary(Differences=[1, Name.minus]))
    keep("outlined-with-minus", glyphs("VOID \1", with_minus, "1 g 1 Tr "))
    shared = paper("/X Do " + line("3 \1", y=600, name="F"), F=with_minus)
    words = line("Warfarin", 300, size=24, name="F").encode()
    own = shared.make_stream(words, Subtype=Name.Form, BBox=[0, 0, 595, 842], Resources=Dictionary())
    shared.pages[0].Resources.XObject = Dictionary(X=own)
    keep("shared-font", shared)


def fields_to_redraw():
    again = {"NeedAppearances": True}
    keep("box-with-a-word", field(String("No"), Name.Btn, form=again))
    keep("field-still-right", field(String("2.5"), stored=line("2.5", 200, 8), form=again))
    keep("comb-overfull", field(String("12345"), Ff=1 << 24, MaxLen=4, form=again))
    for name, flags in ("field-narrow", 0), ("field-narrow-multiline", 1 << 12):
        document = field(String("0.125"), Ff=flags, form=again)
        document.pages[0].Annots[0].Rect = [300, 660, 345, 720]
        keep(name, document)
    keep("field-in-symbol", field(String("mg"), form={"DR": Dictionary(Font=Dictionary(Helv=font("Symbol")))}))


def completed_fonts():
    with_minus = font("Helvetica", Encoding=Dictionary(Differences=[138, Name.minus]))
    keep("outlined-and-filled", glyphs("VOID \x8a3", with_minus, "1 g 2 Tr "))
    keep("emboldened", glyphs("\x8a3", with_minus, "0 g 0 0 0 RG 2 Tr "))
    keep("space-without-font", paper(line("Dose:") + line(" ", name="None")))

    document = paper(line("\0\1", 300, size=24, name="A") + line("\0\2", 500, size=24, name="B"))
    descendants = document.make_indirect(composite().DescendantFonts)
    for name, entry in ("/A", "<0001> <2265>"), ("/B", "<0002> <2264>"):
        one = composite()
        one.DescendantFonts = descendants
        one.ToUnicode = document.make_stream(f"1 beginbfchar {entry} endbfchar".encode())
        document.pages[0].Resources.Font[name] = one
    keep("shared-descendant", document)


def scans():
    with pikepdf.open(io.BytesIO(scan("1"))) as document:
        picture = image_of(document.pages[0])
        fax = picture.read_raw_bytes()
        picture.write(fax[:200] + bytes(100) + fax[300:], filter=picture.Filter, decode_parms=picture.DecodeParms)
        keep("hole-in-fax", document)
    with pikepdf.open(io.BytesIO(scan("RGB", quality=30))) as document:
        picture, out = image_of(document.pages[0]), io.BytesIO()
        plain = picture.read_raw_bytes()
        Image.open(io.BytesIO(plain)).save(out, "JPEG", quality=30, progressive=True, restart_marker_rows=1)
        for name, jpeg in {
            "scan-progressive": out.getvalue(),
            "cut-progressive-scan": out.getvalue()[:4000],
            "arithmetic-scan": plain.replace(b"\xff\xc0", b"\xff\xc9", 1),
        }.items():
            picture.write(jpeg, filter=Name.DCTDecode)
            keep(name, document)
    keep("large-page-with-small-type", paper("0.2 0 0 0.2 0 0 cm " + line("Small print", size=50), (3024, 4032)))
    keep("large-page-with-large-type", paper(line("Scanned with an app", size=50), (3024, 4032)))


def whole_files():
    keep("long-page", paper("".join(line("Warfarin 2.5 mg", y=y, size=10) for y in range(20, 4980, 40)), (595, 5000)))
    portfolio, dynamic = paper(line("Open this in a viewer of portfolios.")), paper(line("Please wait..."))
    portfolio.Root.Collection, dynamic.Root.NeedsRendering = Dictionary(), True
    keep("portfolio", portfolio)
    keep("dynamic-form", dynamic)

    report = paper("".join(line(result, y=800 - 15 * i, size=10) for i, result in enumerate(RESULTS)))
    keep("hole-in-page", holed(saved(report), lambda page: page.Contents))
    keep("hole-in-plain-page", holed(saved(report, compress_streams=False), lambda page: page.Contents))
    keep("cut-update", saved(report) + b"9 0 obj\n<< /V (Penici")
    with pikepdf.open(io.BytesIO(scan("L", quality=30))) as document:
        picture = image_of(document.pages[0])
        picture.write(picture.read_raw_bytes()[:4000], filter=Name.DCTDecode)
        keep("cut-scan", document)
        picture.write(b"packed", filter=Name.BrotliDecode)
        keep("unknown-filter", document)


for make in (ordinary, fonts, fields, marks, redrawn, fields_to_redraw, completed_fonts, scans, whole_files):
    make()
