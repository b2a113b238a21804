package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

const (
	// Each of several sources gets requests that take it about requestDuration, so that a slow
	// one delays the end of a transfer by no more than that.
	requestDuration     = time.Second
	initialSectionCount = 2
	maxSectionCount     = 1024
)

// FetchOptions are the arguments of Receiver.FetchFiles.
type FetchOptions struct {
	// Sources are read concurrently. One that fails is not asked again.
	Sources []Source
	Policy  table.WritePolicy
	// OnReceive, if not nil, is called concurrently after each write of sections.
	OnReceive func(byteCount int)
}

// sourceState is a source, and its current or last request.
type sourceState struct {
	Source
	sectionCount int
	// sectionDuration is that of the last request that did not end a file, or zero.
	sectionDuration time.Duration
	lacksFile       map[*selectedFile]bool
	file            *selectedFile
	err             error
}

// FetchFiles makes the selected files durable. Its error wraps table.ErrIncompleteTransfer if
// the sources have failed to provide some, and is ErrFileNotFound if the first source merely lacks those.
func (r *Receiver) FetchFiles(ctx context.Context, options FetchOptions) (err error) {
	var sources []*sourceState
	for _, source := range options.Sources {
		sources = append(sources, &sourceState{Source: source, sectionCount: initialSectionCount, lacksFile: map[*selectedFile]bool{}})
	}
	if len(sources) == 1 {
		sources[0].sectionCount = math.MaxInt32
	}
	waiting := slices.DeleteFunc(slices.Clone(r.files), func(f *selectedFile) bool { return f.file != nil })
	idle, results, runningCount := slices.Clone(sources), make(chan *sourceState), 0
	for {
		// Untried sources choose first, and then the fastest, so a slow one cannot keep the last file.
		slices.SortStableFunc(idle, func(first, second *sourceState) int {
			return cmp.Compare(first.sectionDuration, second.sectionDuration)
		})
		idle = slices.DeleteFunc(idle, func(s *sourceState) bool {
			index := slices.IndexFunc(waiting, func(f *selectedFile) bool { return !s.lacksFile[f] })
			if index < 0 || err != nil {
				return false
			}
			s.file, runningCount = waiting[index], runningCount+1
			waiting = slices.Delete(waiting, index, index+1)
			go func() {
				s.err = r.requestSections(ctx, s, options)
				results <- s
			}()
			return true
		})
		if runningCount == 0 {
			break
		}
		s := <-results
		if runningCount--; s.file.file == nil {
			waiting = slices.Insert(waiting, 0, s.file)
		}
		if s.err == nil {
			idle = append(idle, s)
		} else if !errors.Is(s.err, table.ErrIncompleteTransfer) {
			err = cmp.Or(err, s.err)
		}
	}
	for _, f := range waiting {
		f.suspendCopy()
		err = cmp.Or(err, sources[0].err, ErrFileNotFound)
	}
	return err
}

func (f *selectedFile) suspendCopy() {
	if f.received != nil && !f.received.SuspendWriting() {
		f.releaseFile()
	}
}

// requestSections receives the next part of s.file, or records that s lacks it.
func (r *Receiver) requestSections(ctx context.Context, s *sourceState, options FetchOptions) (err error) {
	f, startTime := s.file, time.Now()
	request := Request{Content: f.Content, SectionCount: s.sectionCount, NeedsIndex: true}
	if f.received != nil {
		request.Content, request.FirstSection, request.NeedsIndex = f.received.Content, f.received.CountSections(), false
		if err := f.received.ResumeWriting(options.Policy); err != nil {
			return err
		}
	}
	switch err = s.ReadFile(ctx, request, &copySink{r, f, options}); {
	case errors.Is(err, ErrFileNotFound):
		// The source may have the needed sections without the others of an earlier manifest.
		if s.lacksFile[f] = f.Covers(request.Content); !s.lacksFile[f] {
			f.releaseFile()
		}
		return nil
	case err != nil:
	case f.received != nil && f.received.HasAllSections():
		f.file, err = f.received.Finish()
	case f.received == nil || f.received.CountSections() == request.FirstSection:
		err = fmt.Errorf("%w: the source sent no section of file %s", table.ErrIncompleteTransfer, f.ID)
	default:
		s.sectionDuration = max(time.Since(startTime)/time.Duration(s.sectionCount), 1)
		s.sectionCount = min(max(int(requestDuration/s.sectionDuration), 1), 4*s.sectionCount, maxSectionCount)
	}
	if err != nil {
		f.suspendCopy()
	}
	return err
}

// copySink is the Sink of one request.
type copySink struct {
	receiver *Receiver
	file     *selectedFile
	options  FetchOptions
}

func (s *copySink) WriteIndex(block []byte) (err error) {
	r, f := s.receiver, s.file
	if f.received, err = r.directory.CreateCopy(r.ctx, r.TreeID, f.Content, block); err != nil {
		return err
	}
	return f.received.ResumeWriting(s.options.Policy)
}

func (s *copySink) WriteSection(data []byte) error {
	err := s.file.received.AppendSection(data)
	if err == nil && s.options.OnReceive != nil {
		s.options.OnReceive(len(data))
	}
	return err
}
