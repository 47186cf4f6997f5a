# One Go program checks and completes each converted file

PDFium, libheif, FFmpeg and `decodeAudioData` are made for viewers: they show what they can, and say nothing of the rest. The clients [that convert files](converting-files.md) took their output for the file.
So "50 µg" reached the model as "50 mg", and a damaged report as its first 20 lines, each with status 200.

## Options

| Option | Against it |
|---|---|
| The libraries' strict modes | PDFium has none, and no report of what it left out. libheif's is not offered by pi-heif or by libheif-js's decoding function. FFmpeg's `err_detect` is used, but browsers have no such thing |
| Inspect pages through PDFium's API, in Python and in TypeScript | It shows neither a stream's errors nor `/Collection`, and cannot change a font's dictionary. Each rule would be written twice |
| pikepdf and pdf-lib | Still twice, on two parsers, and each app would have to install a further package |
| Another renderer | MuPDF is under the AGPL. pdf.js draws on a canvas, which Node.js lacks and private browsers falsify |
| **One Go program, `clients/convert`, which both packages carry** | It adds a program to the wheel, and 5.6 MB of WebAssembly that is fetched at the first file |

Only the last was built. It is not part of the phone's client, which has a limit on its lines, and which would hold up open answers while it worked.

PDFium first saves a copy of the file. That undoes encryption, object streams, updates and broken tables, so our reader is some 300 lines and sees what PDFium sees.
The program follows each page's drawing, and writes a new PDF with a page for each picture, in which each glyph, field and mark has something that PDFium does draw. The clients then only render it.
Missing glyphs are outlines of DejaVu Sans, whose file, with its licence inside, is linked from the module `go-fonts/dejavu`.

## How much is refused

We ran the converter over public test files, which are not in this repository, and compared its pages with PDFium's of the original. Those that differed most we looked at beside Poppler's.

| Files | Tried | Refused | Why |
|---|---|---|---|
| py-pdf/sample-files | 37 | 1 | Brotli |
| pdfplumber's tests | 69 | 7 | Six are a fuzzer's cut files. One has a field or note that cannot be drawn |
| pdf.js's tests, which are mostly files that once broke a reader | About 1,100 | About 75, before the two changes below | Over half use a composite font that they do not embed. Most others are damaged, or dynamic XFA |

- We first refused each composite font that is not embedded. But report generators write Arial that way, with a table `ToUnicode` by which PDFium had drawn it rightly. Those now pass. Chinese, Japanese and Korean fonts that are not embedded stay refused, though the wheel drew them on a host that had such a font: we cannot tell whether it has.
- We first refused a field whose stored picture names a font that is missing. Its value is now drawn instead.
- Options of a choice may share a code, and our first version then drew the wrong one. It now reads `/I`.
- One file that readers show is refused for a wrong checksum on its font. Zeroed bytes can give just that, so the rule stands.

## What is redrawn

An independent test then found that the first version drew too much itself, and so [changed ticks and digits](bugs/completed-pdfs-change.md) that PDFium had drawn rightly.
The rule is now to leave alone what the file draws, to redraw only what is understood, and to refuse the rest.

- Under `NeedAppearances`, trusting every stored picture would send old values, and redrawing every field lost their layout. So a picture stays if its characters are the value's.
- A box whose state is off, and whose value is on, was ticked by a filler that sets only values, or cleared by one that sets only states. Either guess can be wrong, so it is refused.
- Outlined words could keep their font if we rewrote the page's drawing. We rewrite no drawing, so they are refused when that font needs completing.

## Sound

The browser cannot be asked whether it decoded everything, so the program adds up the container's frames, and demands that much sound. Opus is counted by its packets, since a paused recorder's timestamps have gaps.
For opposed channels, taking the louder one would lose a second speaker. Turning the other one over loses nothing.

## Costs

Under Node.js 20 on three cores of a busy machine, three runs each:

| File | Before | After |
|---|---|---|
| One page | 0.28 to 0.58 s | 0.75 to 0.87 s |
| A manual of 17 pages | 5.2 to 5.6 s | 5.3 to 6.1 s |

So a file pays about half a second for its worker, and Go's JPEG encoder is about as fast as jpeg-js, which is no longer needed. A browser now pays that encoder's time too, where its canvas was native. That was not measured.
Pages from npm have other bytes than before, so a chat with a PDF misses its cache once after the upgrade. Requests without such files are untouched.

## What is left

- Damage that leaves valid data cannot be seen: in JBIG2 scans and faxes of Group 3, within a JPEG's blocks or a WebM's packet, and a cut between two frames of a format that states no length.
- WAV and MP3 are not converted, so a server mixes their channels itself.
- PDFium runs in the Python app's process. One of pdf.js's files, a JPEG 2000 with a false count of components, ends that process, as it did before.
