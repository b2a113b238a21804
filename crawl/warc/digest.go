package warc

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"hash"
	"slices"
	"strings"
)

// hashByAlgorithm has the algorithms of WARC digests, as normalizeDigest spells them.
var hashByAlgorithm = map[string]func() hash.Hash{"MD5": md5.New, "SHA1": sha1.New, "SHA256": sha256.New, "SHA512": sha512.New}

// digestVerifier compares the bytes that are written to it with a stated digest.
type digestVerifier struct {
	hash.Hash
	algorithm, expectedDigest string
}

// newDigestVerifier returns nil if digest has an unknown algorithm or encoding.
func newDigestVerifier(digest string) *digestVerifier {
	digest = normalizeDigest(digest)
	algorithm, _, _ := strings.Cut(digest, ":")
	newHash := hashByAlgorithm[algorithm]
	if newHash == nil {
		return nil
	}
	verifier := &digestVerifier{Hash: newHash(), algorithm: algorithm, expectedDigest: digest}
	if len(verifier.computeDigest()) != len(digest) {
		return nil
	}
	return verifier
}

func (v *digestVerifier) computeDigest() string {
	return normalizeDigest(v.algorithm + ":" + hex.EncodeToString(v.Sum(nil)))
}

func (v *digestVerifier) isMatch() bool { return v.computeDigest() == v.expectedDigest }

// startVerification returns a verifier that has consumed block, which may be only the start
// of a record's block. It returns nil if fields have no digest of that block or its payload.
func startVerification(fields header, block []byte) *digestVerifier {
	recordType := strings.ToLower(fields.getValue("WARC-Type"))
	if recordType == typeRevisit {
		return nil // Its digests describe bytes that it omits.
	}
	if verifier := newDigestVerifier(fields.getValue("WARC-Block-Digest")); verifier != nil {
		_, _ = verifier.Write(block)
		return verifier
	}
	verifier := newDigestVerifier(fields.getValue("WARC-Payload-Digest"))
	if verifier == nil || recordType != typeResponse || fields.getValue("WARC-Truncated") != "" {
		return nil
	}
	response, err := parseResponse(block)
	if err != nil {
		return nil
	}
	_, _ = verifier.Write(response.body)
	// Writers disagree on whether chunk framing is part of the payload.
	if slices.Contains(response.listCodings(), "chunked") {
		unframed := newDigestVerifier(verifier.expectedDigest)
		if err := visitChunks(response.body, func(data []byte) { _, _ = unframed.Write(data) }); err == nil && unframed.isMatch() {
			return unframed
		}
	}
	return verifier
}

// HasWrongDigest reports whether the record states a digest that its block does not have.
// A block past the size limit is not checked.
func (r *Record) HasWrongDigest() bool {
	if r.blockLength > maxBlockBytes {
		return false
	}
	verifier := startVerification(r.header, r.block)
	return verifier != nil && !verifier.isMatch()
}

func containsVersionLine(data []byte) bool {
	return bytes.Contains(data, []byte("WARC/")) && versionLinePattern.Match(data)
}

// spliceDetector is an io.Writer for the block of a record that was perhaps cut and followed
// by other records. Its declared end can then lie in a later payload, whose site supplies a
// terminator and records of its own. Such a block has a version line and a wrong digest.
type spliceDetector struct {
	// verifier is nil if there is no digest to check.
	verifier       *digestVerifier
	hasVersionLine bool
	// tail is the end of the last write, since a version line may straddle two.
	tail []byte
}

// newSpliceDetector takes the part of the block that record keeps.
func newSpliceDetector(record *Record, block []byte) *spliceDetector {
	detector := &spliceDetector{}
	detector.scanBytes(block)
	if detector.hasVersionLine || int64(len(block)) < record.blockLength {
		detector.verifier = startVerification(record.header, block)
	}
	return detector
}

func (d *spliceDetector) scanBytes(data []byte) {
	d.tail = append(d.tail, data[:min(len(data), maxVersionLineBytes)]...)
	d.hasVersionLine = cmp.Or(d.hasVersionLine, containsVersionLine(d.tail), containsVersionLine(data))
	if len(data) > maxVersionLineBytes {
		d.tail = append(d.tail[:0], data[len(data)-maxVersionLineBytes:]...)
	}
	d.tail = d.tail[max(0, len(d.tail)-maxVersionLineBytes):]
}

func (d *spliceDetector) Write(data []byte) (int, error) {
	if d.verifier == nil {
		return len(data), nil
	}
	d.scanBytes(data)
	return d.verifier.Write(data)
}

func (d *spliceDetector) isSpliced() bool {
	return d.hasVersionLine && d.verifier != nil && !d.verifier.isMatch()
}
