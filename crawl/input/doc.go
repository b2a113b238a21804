// Package input reads page changes from a stream in any supported format: JSON
// Lines, WARC or WAT, plain, compressed with gzip or zstd, or in a WACZ file.
//
// docs/reference/input.md has the rules that users need. This comment and those of packages jsonl,
// htmlextract and warc have the rest.
//
// gzip may have any member boundaries and padding at its end, and zstd the embedded dictionary of
// .warc.zst. bzip2, xz, LZ4, compress, tar, ARC, Parquet, doubly compressed input and other ZIP
// files get one rejection that names the format. A position is a line number, or a record number
// and a byte offset in the decompressed stream. One stream is decompressed on one core.
//
// # Damage
//
// Nothing from a gzip member, zstd frame or ZIP entry is delivered before its checksum has passed.
// So a member of more than 4 MiB is decompressed twice. From a pipe, its compressed bytes wait in
// TMPDIR, as does a whole ZIP file. Options.IgnoresDigests turns off the rules marked (*).
//
//   - A corrupt or truncated member gets one rejection with its byte range. A record that continues
//     into or out of the range is lost too.
//   - Bytes after the last member are rejected, except for zeros and line breaks.
//   - Zeros after an intact WARC record are ignored at the end of the input or member, up to 128
//     between records, and up to 32 between members. More may have overwritten a header, and count
//     as damage (*).
//   - A WARC record whose Content-Length is off by at most 64 bytes is rejected alone, if its
//     member, a digest or else its HTTP Content-Length shows the true end.
//   - Another wrong length, a truncated header, or other bytes between records get one rejection.
//     So does a truncated record that others follow: one that contains a WARC header and does not
//     match its digest (*) or, without a digest and compression, ends inside another record.
//   - A record that matches neither its WARC-Block-Digest nor a payload digest may have too short a
//     length. What follows counts as damage, unless the record fills one member or frame. In plain
//     input, a request or page is itself rejected (*).
//   - If a response or resource has no WARC-Block-Digest, and its payload digest or HTTP
//     Content-Length fits a later record end up to 33 MiB ahead, the bytes up to there are payload,
//     and get one rejection. A wrong payload digest counts as damage if more input follows, or once
//     these searches have read twice the input plus 66 MiB (*). A live stream waits for the search,
//     unless the record fills one member or shares a random ID with the next.
//   - In a zstd frame without a checksum, a WARC record that has digests and matches none is
//     rejected (*).
//   - If a WARC header follows JSON Lines, or the input starts with zeros, the rest is rejected.
//   - In a WACZ file, a .warc.gz entry loses only its damaged members, and another entry all its
//     records. Positions count within the entry. If the archive states a damaged entry's size only
//     after its data, later entries are rejected too, as they are after such an entry with a
//     compression other than deflate or bzip2.
//
// # Resuming after damage
//
// A crawled site chooses the bytes of its payloads, so a download can look like records, gzip
// members or a ZIP directory. Reading resumes only where the bytes are shown to be the file's own:
//
//   - In WARC and WAT, at the next record that shares a random (version 4 or 7) UUID with the
//     damaged record, the one before it, or the latest warcinfo, in WARC-Record-ID,
//     WARC-Warcinfo-ID or WARC-Concurrent-To. In WAT, the IDs in the envelope before the damage
//     count too. The search ends after 10,000 records. wget and Common Crawl write such an ID in
//     every record, and other crawlers in the request after a response. Damage in a file of
//     ArchiveWeb.page or in Heritrix's metadata usually costs the rest.
//   - In gzip, also at the next member, if only the checksum of whole records is wrong and they
//     contain no gzip data, or if the damaged member was truncated inside its WARC header.
//   - In compressed JSON Lines, at the next member or frame, if only a checksum is wrong or the gap
//     is padding. The start of the input must be readable.
//
// This assumes that no crawled site has read the IDs of the running crawl, and that a file with no
// request before unreadable damage has none after it. journal/decisions/warc-ambiguous-input.md
// lists the damage that no reader can detect.
package input
