package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/test/faults/operator"
)

const (
	runDirectory      = "/data/data/runs/"
	catalogDirectory  = "/data/data/catalog/"
	transferDirectory = "/data/data/runs-received/"
)

// fileFaults interrupt the writing, shipping and installation of run files, or damage them.
var fileFaults = []faultType{
	{"damaged_files", (*fault).damageRunFiles},
	{"power_loss_in_installation", (*fault).interruptInstallation},
	{"power_loss_in_transfer", (*fault).interruptTransfer},
}

// waitForSync returns true at the start of an fsync of target in directory, and false once the faults must heal.
func (f *fault) waitForSync(target *process, directory string) bool {
	for {
		select {
		case syncedPath := <-target.node.syncStarted:
			if strings.HasPrefix(syncedPath, directory) {
				return true
			}
		case <-f.ctx.Done():
			return false
		}
	}
}

// interruptInstallation cuts the power around the fsync of a run file, or around that of
// the catalog write that installs it, which precedes the truncation of the log.
func (f *fault) interruptInstallation() {
	stores := f.drawProcesses(f.StoreCount, roleStore)
	if f.waitForSync(stores[0], runDirectory) && (f.random.IntN(3) == 0 || f.waitForSync(stores[0], catalogDirectory)) {
		time.Sleep(drawDuration(0, 6*f.SyncLatency))
		f.cutPower(operator.Choose(f.random, stores[:1], stores[1:], stores))
	}
}

// interruptTransfer cuts the power of a store that receives a snapshot's files, or of its peers.
func (f *fault) interruptTransfer() {
	stores := f.drawProcesses(f.StoreCount, roleStore)
	if f.waitForSync(stores[0], transferDirectory) {
		time.Sleep(drawDuration(0, 6*(f.SyncLatency+f.NetworkLatency)))
		f.cutPower(operator.Choose(f.random, stores[:1], stores[1:2], stores[1:]))
	}
}

// damageRunFiles overwrites bytes in each run file of a running store. The store repairs them, or
// exits if no peer has a file. Remaining damage is reverted, so that no exit follows the fault.
func (f *fault) damageRunFiles() {
	f.forEachOwned(f.drawProcesses(1, roleStore), func(p *process) {
		p.isExitAllowed = true
		names, _ := p.node.Disk.List(runDirectory)
		slices.Sort(names)
		var revertFunctions []func()
		for _, name := range names {
			revertFunctions = append(revertFunctions, f.damageFile(p, path.Join(runDirectory, name)))
		}
		f.sleepSeconds(1, 6)
		if p.HasExited() {
			if err := p.WaitForExit(); !errors.Is(err, table.ErrCorrupted) {
				f.abort(fmt.Errorf("%s exited with damaged files, but for another cause: %w", p.name, err))
			}
		}
		// The store may have failed, and not yet exited.
		p.node.AllowedExitError = table.ErrCorrupted
		p.Kill()
		p.node.AllowedExitError, p.copyRepairFunctions = nil, nil
		for _, revertDamage := range revertFunctions {
			revertDamage()
		}
		p.isExitAllowed = false
		p.start()
	})
}

// damageFile inverts up to 4 bytes at a random offset.
func (f *fault) damageFile(p *process, filePath string) (revertDamage func()) {
	requireSuccess := func(err error) {
		if err != nil {
			f.abort(fmt.Errorf("damage %s: %w", filePath, err))
		}
	}
	file, err := p.node.Disk.OpenReadWrite(filePath, vfs.WriteCategoryUnspecified)
	requireSuccess(err)
	info, err := file.Stat()
	requireSuccess(err)
	if info.Size() == 0 {
		return func() { requireSuccess(file.Close()) }
	}
	offset := f.random.Int64N(info.Size())
	readBytes := func(file vfs.File) []byte {
		content := make([]byte, min(4, info.Size()-offset))
		_, err := file.ReadAt(content, offset)
		requireSuccess(err)
		return content
	}
	invertBytes := func(file vfs.File) {
		content := readBytes(file)
		for index := range content {
			content[index] ^= 0xff
		}
		_, err := file.WriteAt(content, offset)
		requireSuccess(errors.Join(err, file.Sync()))
	}
	invertBytes(file)
	damaged := readBytes(file)
	repairAndClose := func(file vfs.File) {
		if bytes.Equal(readBytes(file), damaged) {
			invertBytes(file)
		}
		requireSuccess(file.Close())
	}
	p.copyRepairFunctions = append(p.copyRepairFunctions, func(diskCopy vfs.FS) {
		if copyInfo, err := diskCopy.Stat(filePath); err == nil && copyInfo.Size() >= info.Size() {
			fileCopy, err := diskCopy.OpenReadWrite(filePath, vfs.WriteCategoryUnspecified)
			requireSuccess(err)
			repairAndClose(fileCopy)
		}
	})
	return func() { repairAndClose(file) }
}
