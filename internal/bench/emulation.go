package bench

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/storage/emulateddisk"
)

// zoneCount is also the number of coordinators of a local cluster.
const zoneCount = 3

// emulation gives the coordinators and stores of a local cluster the zones, links and disks of
// separate machines. Its maps are keyed by launcher.Process.Name.
type emulation struct {
	profileDirectory string
	zones            map[string]int
	proxies          map[string]*delayProxy
}

// startEmulation completes s.Cluster, which has its ports. The proxies run until ctx ends.
// If injectsFaults is set, the emulation is complete even if the options add no delay.
func (s *session) startEmulation(ctx context.Context, profileDirectory string, injectsFaults bool) error {
	s.emulation = emulation{profileDirectory, map[string]int{}, map[string]*delayProxy{}}
	if s.NodeCoreCount > 0 {
		s.Cluster.Environment = append(slices.Clip(s.Cluster.Environment), fmt.Sprintf("GOMAXPROCS=%d", s.NodeCoreCount))
	}
	addresses, arguments, countByRole := map[string]string{}, map[string][]string{}, map[launcher.Role]int{}
	for _, process := range launcher.ListStatefulProcesses(s.Cluster) {
		name := process.Name
		s.emulation.zones[name] = countByRole[process.Role] % zoneCount
		countByRole[process.Role]++
		if injectsFaults && process.Role == launcher.RoleStore {
			arguments[name] = append(arguments[name], fmt.Sprintf("--failure-domain=zone-%d", s.emulation.zones[name]+1))
		}
		if injectsFaults || s.Disk != (emulateddisk.Profile{}) {
			arguments[name] = append(arguments[name], "--emulated-disk="+s.emulation.getProfilePath(name))
			if err := s.emulation.setDiskProfile(name, s.Disk); err != nil {
				return err
			}
		}
		if injectsFaults || s.LinkDelay > 0 {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return fmt.Errorf("start the proxy of %s: %w", name, err)
			}
			context.AfterFunc(ctx, func() { listener.Close() })
			proxy := newDelayProxy(s.LinkDelay)
			s.emulation.proxies[name], addresses[process.Address] = proxy, listener.Addr().String()
			go proxy.serveConnections(listener, func() (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", process.Address) })
		}
	}
	s.Cluster.AdvertiseAddresses, s.Cluster.NodeArguments = addresses, arguments
	return nil
}

// runWithEmulation selects the ports of the cluster, and calls run, which starts and stops it.
func (s *session) runWithEmulation(ctx context.Context, injectsFaults bool, run func() error) error {
	profileDirectory, err := os.MkdirTemp("", "cutwater-disks-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(profileDirectory)
	// The nodes need the proxies during their shutdown.
	ctx, stopProxies := context.WithCancel(context.WithoutCancel(ctx))
	defer stopProxies()
	if s.Cluster.BasePort, err = launcher.FindFreeBasePort(s.Cluster); err != nil {
		return err
	}
	if err := s.startEmulation(ctx, profileDirectory, injectsFaults); err != nil {
		return err
	}
	return run()
}

func (e emulation) getProfilePath(name string) string {
	return filepath.Join(e.profileDirectory, name+".json")
}

func (e emulation) setDiskProfile(name string, profile emulateddisk.Profile) error {
	return profile.WriteFile(e.getProfilePath(name))
}
