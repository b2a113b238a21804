package warc

import (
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
		return cmp.Or(matchUnframed(verifier.expectedDigest, response.body), verifier)
	}
	return verifier
}

// matchUnframed returns a verifier that has consumed the chunks of body, or nil unless they
// are complete and have digest.
func matchUnframed(digest string, body []byte) *digestVerifier {
	verifier := newDigestVerifier(digest)
	if err := visitChunks(body, func(data []byte) { _, _ = verifier.Write(data) }); err != nil || !verifier.isMatch() {
		return nil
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

// hasDoubtfulEnd reports whether the record has a WARC-Block-Digest, and matches neither that
// nor its payload digest. Its Content-Length may then end inside its payload.
func (r *Record) hasDoubtfulEnd() bool {
	if newDigestVerifier(r.header.getValue("WARC-Block-Digest")) == nil {
		return false // Writers disagree on what a payload digest covers: see checkPreviousLength.
	} else if r.blockLength > maxBlockBytes {
		return r.scannedVerifier != nil && !r.scannedVerifier.isMatch()
	} else if !r.HasWrongDigest() {
		return false
	}
	verifier := startVerification(r.header.selectFields("WARC-Type", "WARC-Payload-Digest"), r.block)
	return verifier == nil || !verifier.isMatch()
}
