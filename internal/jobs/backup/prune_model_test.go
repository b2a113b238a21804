package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
)

// backupTree writes backups without a cluster. All names are relative to its directory.
type backupTree struct {
	t         *testing.T
	directory string
	partition client.Partition
	// backupCount is the ID and the timestamp of the last backup.
	backupCount int
	// remotePrefix, unless empty, is the S3 location of the names that start with "s3".
	remotePrefix string
}

func newBackupTree(t *testing.T) *backupTree { return &backupTree{t: t, directory: t.TempDir()} }

func (b *backupTree) getPath(name string) string { return filepath.Join(b.directory, name) }

func (b *backupTree) openDirectory(name string) location.Directory {
	if b.remotePrefix == "" || !strings.HasPrefix(name, "s3") {
		return location.Local(b.getPath(name))
	}
	directory, err := location.Open(b.t.Context(), b.remotePrefix+"/"+name)
	require.NoError(b.t, err)
	return directory
}

func (b *backupTree) startWriter(name string) *Writer {
	require.NoError(b.t, os.MkdirAll(b.getPath(name), 0o777))
	writer, err := NewWriter(b.t.Context(), b.openDirectory(name))
	require.NoError(b.t, err)
	return writer
}

// writeBackup writes a full backup if baseName is empty.
func (b *backupTree) writeBackup(name, baseName string) {
	b.backupCount++
	ctx, writer := b.t.Context(), b.startWriter(name)
	manifest := Manifest{ID: fmt.Sprint(b.backupCount), IndexID: 1, ChainID: "chain", RecordsIncrements: true, Partition: b.partition}
	require.NoError(b.t, manifest.Snapshot.UnmarshalText([]byte(manifest.ID)))
	if base := b.openDirectory(baseName); baseName != "" {
		baseManifest, err := ReadManifest(ctx, base)
		require.NoError(b.t, err)
		reference, err := location.FormatReference(writer.directory, base)
		manifest.Base = BaseReference{baseManifest.ID, reference}
		require.NoError(b.t, errors.Join(err, writer.AttachBase(ctx, base, manifest.Base), writer.ConfirmBase(ctx, manifest.ID)))
	}
	cells := rowcodec.Batch(nil).AppendMutation(nil, rowcodec.EncodeRowKey("linkindex", manifest.ID), rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("column")})
	require.NoError(b.t, writer.WriteFile(ctx, RowFilePrefix, "", func(yield func([]byte, error) bool) {
		yield(api.CompressChunk(pb.MustMarshal(&pb.BackupChunk{Cells: cells})), nil)
	}))
	_, err := writer.Finish(ctx, manifest)
	require.NoError(b.t, err)
}

func (b *backupTree) mergeBackup(sourceName, name string) {
	ctx, writer := b.t.Context(), b.startWriter(name)
	reader, err := Open(ctx, b.openDirectory(sourceName))
	require.NoError(b.t, err)
	require.NoError(b.t, writer.AttachSource(ctx, reader))
	for _, file := range reader.Files {
		require.NoError(b.t, writer.WriteFile(ctx, file.GetBaseName(), file.Range, reader.ReadChunks(ctx, file)))
	}
	_, err = writer.Finish(ctx, *reader.Manifest)
	require.NoError(b.t, err)
}

func (b *backupTree) copyBackup(sourceName, name string) {
	require.NoError(b.t, os.CopyFS(b.getPath(name), os.DirFS(b.getPath(sourceName))))
}

func (b *backupTree) moveBackup(oldName, name string) {
	require.NoError(b.t, errors.Join(os.MkdirAll(filepath.Dir(b.getPath(name)), 0o777), os.Rename(b.getPath(oldName), b.getPath(name))))
}

func (b *backupTree) deleteBackup(name string) { require.NoError(b.t, os.RemoveAll(b.getPath(name))) }

// damageBackup truncates a file, or changes one of its bytes, which only a checksum reveals.
func (b *backupTree) damageBackup(name string, truncates bool) {
	path := b.getPath(b.listNames(name + "/" + RowFilePrefix + "*")[0])
	content, err := os.ReadFile(path)
	require.NoError(b.t, err)
	if content[len(content)-1]++; truncates {
		content = content[:len(content)-1]
	}
	require.NoError(b.t, os.WriteFile(path, content, 0o666))
}

func (b *backupTree) listNames(pattern string) []string {
	names, err := fs.Glob(os.DirFS(b.directory), pattern)
	require.NoError(b.t, err)
	return names
}

func (b *backupTree) pruneBackups(rootName string, keptCount int, completeIDs ...string) {
	decisions, err := PlanPruning(b.t.Context(), location.Local(b.getPath(rootName)), keptCount, false, completeIDs...)
	require.NoError(b.t, err)
	require.NoError(b.t, ApplyPruning(b.t.Context(), decisions))
	for _, decision := range decisions {
		b.t.Log("  ", decision.Action, strings.TrimPrefix(decision.Location, b.directory), decision.Problem, decision.Reason)
	}
}

// isIntact reports whether a restore without --base can read the backup.
func (b *backupTree) isIntact(name string) bool {
	reader, err := Open(b.t.Context(), location.Local(b.getPath(name)))
	return err == nil && !slices.ContainsFunc(reader.chain, func(part member) bool { return part.checkFiles(b.t.Context()) != nil })
}

// restorability describes a directory whose backup can be restored with any --base flags.
type restorability struct {
	backupNumber int
	needsNoFlags bool
}

func (b *backupTree) findRestorableBackups() map[string]restorability {
	intactMembers, restorableByName, isRestorableByID := map[string]member{}, map[string]restorability{}, map[string]bool{"": true}
	for _, name := range b.listNames("*/*") {
		if part, err := openMember(b.t.Context(), location.Local(b.getPath(name))); err == nil && part.checkFiles(b.t.Context()) == nil {
			intactMembers[name] = part
		}
	}
	for number := 1; number <= b.backupCount; number++ {
		for name, part := range intactMembers {
			if part.ID == fmt.Sprint(number) && isRestorableByID[part.Base.ID] {
				restorableByName[name], isRestorableByID[part.ID] = restorability{number, b.isIntact(name)}, true
			}
		}
	}
	return restorableByName
}

// pruneModel applies random operations to the backups in two roots.
type pruneModel struct {
	*backupTree
	random *rand.Rand
	// Without copiesAndMoves, no backup is exempt by isUnprotected.
	copiesAndMoves bool
	// hasUnlinkedCopy has the IDs of the backups with a copy that cannot find the records of the others.
	hasUnlinkedCopy map[string]bool
	// isCopied has the IDs of the backups that copyBackup has copied, and baseIDByID the base of each increment.
	isCopied   map[string]bool
	baseIDByID map[string]string
	// isFromCopyByName has the directories that copyBackup has written and their merged copies, and
	// hasCopiedBase the IDs of the increments that were taken of one.
	isFromCopyByName, hasCopiedBase map[string]bool
	// sourceByName has the source of each merged copy.
	sourceByName map[string]string
	// selectedName is the directory to which the next operation is likely to apply.
	selectedName string
}

var modelRootNames = []string{"first", "second"}

func (m *pruneModel) runStep(step int) {
	rootName, names := modelRootNames[m.random.IntN(len(modelRootNames))], m.listNames("*/*")
	newName := fmt.Sprintf("%s/%02d", rootName, step)
	if len(names) == 0 || m.random.IntN(6) == 0 {
		m.t.Log("backup", newName)
		m.writeBackup(newName, "")
		return
	}
	// Most losses take several operations on the copies of one backup.
	if !slices.Contains(names, m.selectedName) || m.random.IntN(3) == 0 {
		m.selectedName = names[m.random.IntN(len(names))]
	}
	name := m.selectedName
	manifest, err := ReadManifest(m.t.Context(), location.Local(m.getPath(name)))
	require.NoError(m.t, err)
	_, openErr := Open(m.t.Context(), location.Local(m.getPath(name)))
	// The source of a backup with an unlinked copy may lack its records.
	sourceName, canReplace := m.sourceByName[name], false
	if sources := listSourcesOf(m.t.Context(), location.Local(m.getPath(name))); len(sources) > 0 {
		canReplace = m.isIntact(sourceName) && !m.hasUnlinkedCopy[manifest.ID]
	}
	switch choice := m.random.IntN(16); {
	case choice < 4 && openErr == nil:
		m.t.Log("increment", newName, "of", name)
		m.writeBackup(newName, name)
		m.baseIDByID[fmt.Sprint(m.backupCount)] = manifest.ID
		m.hasCopiedBase[fmt.Sprint(m.backupCount)] = m.isFromCopyByName[name]
	case choice >= 4 && choice < 7 && m.isIntact(name):
		m.t.Log("merge", name, "into", newName)
		m.mergeBackup(name, newName)
		m.sourceByName[newName], m.selectedName = name, newName
		m.isFromCopyByName[newName] = m.isFromCopyByName[name]
	case (choice == 7 || choice == 8) && !m.copiesAndMoves:
		m.t.Log("damage", name)
		m.damageBackup(name, choice == 7)
	case choice == 7:
		m.t.Log("copy", name, "to", newName)
		m.copyBackup(name, newName)
		m.hasUnlinkedCopy[manifest.ID] = true
		m.isCopied[manifest.ID], m.isFromCopyByName[newName] = true, true
	case choice == 8:
		m.t.Log("move", name, "to", newName)
		m.moveBackup(name, newName)
		m.isFromCopyByName[newName] = m.isFromCopyByName[name]
		m.hasUnlinkedCopy[manifest.ID] = true
	case choice == 9:
		m.t.Log("damage", name)
		m.damageBackup(name, m.random.IntN(2) == 0)
	case choice == 10 && canReplace:
		m.t.Log("delete", name, "and merge", sourceName, "again")
		m.deleteBackup(name)
		m.mergeBackup(sourceName, name)
	case choice == 11 && canReplace && m.isIntact(name):
		m.t.Log("replace", sourceName, "by", name)
		m.deleteBackup(sourceName)
		m.moveBackup(name, sourceName)
		m.hasUnlinkedCopy[manifest.ID] = true
	case choice >= 12 && len(m.listNames(rootName+"/*")) > 0:
		m.checkPrune(rootName, 1+m.random.IntN(2))
	}
}

// checkPrune requires that each directory which stays is as restorable as before, as are the keptCount
// newest backups that needed no flags.
func (m *pruneModel) checkPrune(rootName string, keptCount int) {
	before := m.findRestorableBackups()
	m.pruneBackups(rootName, keptCount)
	remainingNames, after := m.listNames("*/*"), m.findRestorableBackups()
	m.t.Log("prune", rootName, "keep", keptCount, "leaves", remainingNames)
	var numbers []int
	for name, expected := range before {
		isInRoot := strings.HasPrefix(name, rootName)
		if isInRoot && expected.needsNoFlags {
			numbers = append(numbers, expected.backupNumber)
		}
		if !isInRoot && m.isUnprotected(fmt.Sprint(expected.backupNumber), expected.needsNoFlags) {
			continue
		} else if slices.Contains(remainingNames, name) || !isInRoot {
			require.Contains(m.t, after, name)
			require.Equal(m.t, expected, after[name], name)
		}
	}
	// A newer backup that needs --base may count instead.
	if slices.Sort(numbers); len(numbers) > 0 {
		numbers = slices.Compact(numbers)
		numbers = numbers[max(0, len(numbers)-keptCount):]
		keptNumbers := map[int]bool{}
		for name, actual := range after {
			if strings.HasPrefix(name, rootName) && actual.backupNumber >= numbers[0] {
				keptNumbers[actual.backupNumber] = true
			}
		}
		require.GreaterOrEqual(m.t, len(keptNumbers), len(numbers), "kept %v, expected %v", slices.Sorted(maps.Keys(keptNumbers)), numbers)
	}
}

// isUnprotected reports whether a backup outside the root is subject to prune-removes-base-of-copied-increment:
// it was copied, or it was taken of a copy that is now lost.
func (m *pruneModel) isUnprotected(backupID string, needsNoFlags bool) bool {
	baseID := m.baseIDByID[backupID]
	return baseID != "" && (m.isCopied[backupID] || (m.hasCopiedBase[backupID] && !needsNoFlags) || m.isUnprotected(baseID, needsNoFlags))
}

func TestPruneKeepsRestorableBackupsAfterRandomOperations(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			model := &pruneModel{newBackupTree(t), rand.New(rand.NewPCG(seed, 0)), seed%2 == 0, map[string]bool{}, map[string]bool{}, map[string]string{}, map[string]bool{}, map[string]bool{}, map[string]string{}, ""}
			for step := range 40 {
				model.runStep(step)
			}
			// Now only its records protect a backup.
			for _, rootName := range modelRootNames {
				model.writeBackup(rootName+"/last", "")
				model.checkPrune(rootName, 1)
			}
		})
	}
}

func TestDailyMergeAndPruneFreesSpace(t *testing.T) {
	for _, partition := range []client.Partition{{}, {Index: 1, Count: 2}} {
		tree, baseName := newBackupTree(t), ""
		tree.partition = partition
		for day := 1; day <= 6; day++ {
			name := fmt.Sprint("root/", day)
			tree.writeBackup(name, baseName)
			baseName = name + "-full"
			if tree.mergeBackup(name, baseName); partition.IsWhole() {
				tree.pruneBackups("root", 2)
			} else {
				tree.pruneBackups("root", 2, fmt.Sprint(max(1, day-1)), fmt.Sprint(day))
			}
		}
		require.Equal(t, []string{"root/4-full", "root/5", "root/5-full", "root/6", "root/6-full"}, tree.listNames("root/*"))
	}
}

// newTreeWithMergedBase has archive/2, an increment of the merged copy root/1-full, and the newer root/3.
func newTreeWithMergedBase(t *testing.T) *backupTree {
	tree := newBackupTree(t)
	tree.writeBackup("root/0", "")
	tree.writeBackup("root/1", "root/0")
	tree.mergeBackup("root/1", "root/1-full")
	tree.writeBackup("archive/2", "root/1-full")
	tree.writeBackup("root/3", "")
	return tree
}

func TestPruneKeepsIntactCopyOfNeededBase(t *testing.T) {
	for variant, changeBase := range map[string]func(*backupTree){
		"truncated":    func(tree *backupTree) { tree.damageBackup("root/1-full", true) },
		"altered":      func(tree *backupTree) { tree.damageBackup("root/1-full", false) },
		"deleted":      func(tree *backupTree) { tree.deleteBackup("root/1-full") },
		"merged again": func(tree *backupTree) { tree.deleteBackup("root/1-full"); tree.mergeBackup("root/1", "root/1-full") },
	} {
		t.Run(variant, func(t *testing.T) {
			tree := newTreeWithMergedBase(t)
			changeBase(tree)
			expected := tree.findRestorableBackups()["archive/2"]
			require.NotZero(t, expected)
			for range 2 {
				tree.pruneBackups("root", 1)
				require.Equal(t, expected, tree.findRestorableBackups()["archive/2"])
			}

			// The removal of the increment releases all intact copies.
			tree.writeBackup("archive/4", "")
			tree.pruneBackups("archive", 1)
			if variant == "merged again" {
				// The deleted copy may have had further increments, until the operator deletes its record.
				decisions, err := PlanPruning(t.Context(), location.Local(tree.getPath("root")), 1, false)
				require.NoError(t, err)
				require.Equal(t, ActionKeepUnrecorded, decisions[1].Action)
				_, recordPath, _ := strings.Cut(decisions[1].Reason, "delete ")
				require.NoError(t, os.Remove(recordPath))
			}
			if variant == "merged again" || variant == "altered" {
				tree.pruneBackups("root", 1)
				require.Equal(t, []string{"root/3"}, tree.listNames("root/*"))
			}
		})
	}
}

func TestPruneRemovesSourceOfVerifiedBase(t *testing.T) {
	tree := newTreeWithMergedBase(t)
	tree.pruneBackups("root", 1)
	require.Equal(t, []string{"root/1-full", "root/3"}, tree.listNames("root/*"))
}

func TestPruneReleasesCopyOfMergedCopyInAnyOrder(t *testing.T) {
	for _, mergedName := range []string{"root/0-full", "root/1-full"} {
		tree := newBackupTree(t)
		tree.writeBackup("root/0", "")
		tree.writeBackup("root/1", "root/0")
		tree.mergeBackup("root/1", mergedName)
		tree.mergeBackup(mergedName, "archive/1")
		for _, rootName := range []string{"root", "archive"} {
			tree.writeBackup(rootName+"/2", "")
			tree.pruneBackups(rootName, 1)
		}
		require.Equal(t, []string{"archive/2", "root/2"}, tree.listNames("*/*"))
	}
}

func TestPruneKeepsSourceThatItsCopyReplacesAfterThePlan(t *testing.T) {
	tree := newTreeWithMergedBase(t)
	decisions, err := PlanPruning(t.Context(), location.Local(tree.getPath("root")), 1, true)
	require.NoError(t, err)
	tree.deleteBackup("root/1")
	tree.moveBackup("root/1-full", "root/1")
	require.NoError(t, ApplyPruning(t.Context(), decisions))
	require.Contains(t, tree.findRestorableBackups(), "archive/2")
}

func TestPruneKeepsEarlierCopyOfLostBase(t *testing.T) {
	for variant, replaceBase := range map[string]func(*backupTree){
		"moved back":  func(tree *backupTree) { tree.deleteBackup("root/0"); tree.moveBackup("tape/0", "root/0") },
		"copied back": func(tree *backupTree) { tree.deleteBackup("root/0"); tree.copyBackup("tape/0", "root/0") },
		"copied into the emptied directory": func(tree *backupTree) {
			for _, name := range tree.listNames("root/0/*") {
				tree.deleteBackup(name)
			}
			tree.copyBackup("tape/0", "root/0")
		},
		"left in another root": func(tree *backupTree) { tree.deleteBackup("root/0") },
		"merged back": func(tree *backupTree) {
			tree.deleteBackup("root/0")
			tree.mergeBackup("tape/0", "root/0")
			tree.damageBackup("tape/0", false)
		},
	} {
		t.Run(variant, func(t *testing.T) {
			tree := newBackupTree(t)
			tree.writeBackup("root/0", "")
			tree.copyBackup("root/0", "tape/0")
			tree.writeBackup("archive/1", "root/0")
			tree.writeBackup("root/2", "")
			tree.writeBackup("tape/3", "")
			replaceBase(tree)
			expected := tree.findRestorableBackups()["archive/1"]
			require.NotZero(t, expected)
			tree.pruneBackups("root", 1)
			tree.pruneBackups("tape", 1)
			require.Equal(t, expected, tree.findRestorableBackups()["archive/1"])
		})
	}
}

func TestPruneRemovesRenamedBackupAndReleasedCopy(t *testing.T) {
	tree := newBackupTree(t)
	tree.writeBackup("root/0", "")
	tree.writeBackup("root/1", "")
	tree.copyBackup("root", "mirror")
	tree.moveBackup("root", "renamed")
	tree.pruneBackups("renamed", 1)
	decisions, err := PlanPruning(t.Context(), location.Local(tree.getPath("mirror")), 1, true)
	require.NoError(t, err)
	require.NoError(t, ApplyPruning(t.Context(), decisions))
	require.Equal(t, []string{"mirror/1", "renamed/1"}, tree.listNames("*/*"))
}

func TestPruneKeepsOriginalOfLostCopyWithIncrement(t *testing.T) {
	tree := newBackupTree(t)
	tree.writeBackup("root/0", "")
	tree.copyBackup("root/0", "archive/0")
	tree.writeBackup("archive/1", "archive/0")
	tree.writeBackup("root/2", "")
	tree.deleteBackup("archive/0")
	require.Contains(t, tree.findRestorableBackups(), "archive/1")
	tree.pruneBackups("root", 1)
	knownbug.ExpectFailure(t, "prune-removes-base-of-copied-increment", func(t require.TestingT) { require.Contains(t, tree.findRestorableBackups(), "archive/1") })
}

func TestPruneKeepsBaseOfCopiedIncrement(t *testing.T) {
	tree := newBackupTree(t)
	tree.writeBackup("bases/0", "")
	tree.writeBackup("root/1", "bases/0")
	tree.copyBackup("root/1", "archive/1")
	tree.writeBackup("root/2", "")
	tree.writeBackup("bases/3", "")
	tree.pruneBackups("root", 1)
	require.True(t, tree.isIntact("archive/1"))
	tree.pruneBackups("bases", 1)
	knownbug.ExpectFailure(t, "prune-removes-base-of-copied-increment", func(t require.TestingT) { require.True(t, tree.isIntact("archive/1")) })
}
