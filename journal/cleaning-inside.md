# Cleaning copies only what it has understood

## The problem

The cleaners rebuilt each file from allowed parts, but copied each part whole, and guessed two ends.

- A JPEG's scan was taken to run to the next marker. Samsung's panoramas have no end marker, so the time of the shot and the network's country reached the model server. With a video in the trailer, 7 photos of 8 were refused, and the eighth passed on 41,950 bytes of it.
- A place survived in seven files of our own making: inside a WebP's frame, a HEIC's picture, a TIFF's shared tables and a WAV's data, and after sound whose end was looked for by a list of nine marks.
- An orientation in XMP or in a PNG's raw profile was dropped in silence.

## A JPEG's end

| Option | Result |
|---|---|
| Cut Samsung's trailer by its directory | Mends one maker, and nothing between a scan and its marker |
| Refuse a JPEG with no end marker | Refuses ordinary panoramas |
| Decode with `image/jpeg` | It does not say where a scan ended, holds all pixels, and misreads progressive files with restart markers |
| **Count the blocks** | Exact for sequential and progressive files. 88 ms for a photo of 3.9 MB and 169 ms for a progressive one, in one run on a busy host |

That is about 7 ms for 300 KB, on the phone and again on the node. The node had decoded every JPEG for llama.cpp to see whether it was cut short, with three exceptions where Go's decoder could not tell. Counting proves the same for every server, so that code went, and a cut JPEG now fails on the phone, before a token is spent.

Counting was at first bounded only by 100 scans and 256 megapixels. A progressive file of 570 KB then took 4.6 s, and a question can hold 50 of them. One of 2 MB took 134 MB, in each slot at once.
Now such scans may visit 64 blocks for each byte kept, and the same file is refused in 0.4 s. Blank pages from libjpeg and mozjpeg pass. Progressive pictures over 16 megapixels are counted one at a time.
Likewise a PNG of 32 KB took 119 MB to read its packed EXIF. The room for such text now follows the file's size, and that file takes 4 MB.

## The rest

| Container | Now |
|---|---|
| H.265 and AV1 units, in items and in `hvcC` and `av1C` | Any that does not draw becomes filler or padding of the same size, since other boxes hold offsets |
| A WebP's frames; a WAV's `fmt ` and `fact`; a TIFF's JPEG strips and tables | Rebuilt |
| PNG chunks, a GIF's control, HEIF properties | Bounded by their formats' sizes |
| An MP3 in a WAV | Becomes that MP3, and is answered |
| Sound of unknown length | Ends before any row of chunks and tags that ends the file. An APE tag is found by its footer. An MP3's frame is dropped unless something known follows it |
| Arithmetic or lossless JPEG, JPEG with no Huffman tables, H.264 or H.266 in HEIF, JPEG XL or old-style JPEG in TIFF, other codecs in WAV | Refused |

Old-style JPEG in TIFF had been blanked by a routine that gave up in silence on anything odd. Its pieces point into one another, so it cannot be rebuilt in place.

DNG, lossless JPEG and OS/2's bitmaps are refused to stay within [the phone's lines](lines-of-the-phone.md). Counting a DNG's lossless tiles worked, but a cleaned DNG holds only the sensor's values: llama.cpp reads no TIFF, and Pillow is not known to develop them. The phone now says so before a token is spent.

Orientations are read, and not refused, as Pillow reads them: EXIF first, and then XMP. Refusing every raw profile would have refused upright PNGs too. A TIFF has no room for a new field, so there it is refused.

## How it was checked

386 files from cjpeg, jpegtran, ImageMagick, ffmpeg, cwebp, libheif, avifenc, SVT-AV1, LAME and ExifTool, most of them JPEGs of each size, sampling and kind of scan. Four are refused, as meant: arithmetic coding, two lossless JPEGs and GSM. Each other decoded to the same pixels or samples after cleaning, and a second cleaning changed nothing.
Each JPEG was also cleaned with a trailer in place of its end marker, and gave the same bytes, but for a progressive one that leaves out detail, which is refused. Each was refused with its last coded byte missing.
Another model compared the cleaners with those of `3c689641` on 949 files from the tests of Pillow, pillow-heif, mutagen and Debian's forensics samples, with photos from real phones among them.
Six were newly refused: two bitmaps of OS/2, a lossless JPEG, a TIFF of WebP, a cut JPEG and a corrupt one. One MP3 lost a further frame, and three PNGs gained their orientation.

## What stays

Compressed pixels whose container states their length are not decoded, so bytes inside that length stay, as does anything hidden in pixels or samples. A WAV that never states its size ends where its file does, less the tags that can be recognised.
A JPEG that is cut short and then followed by a trailer passes if the trailer happens to decode as all of the missing blocks.

## Wrong guesses

- The estimate was 450 lines of the phone. It took 520, and 440 once those formats had gone.
- A lone APE footer counted as a tag of 32 bytes, which hid the footer from the search for its items.
- Many tests used a JPEG that was only a scan's marker and random bytes. `phototest.JPEG` has tables under which any bytes are a valid scan.
