package verdict

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestFollowerWithManyLinksPacesAnnouncementsUntilItsPromotion(t *testing.T) {
	newView := func(leaderAddress string) *pb.View {
		return &pb.View{
			LogAddresses: []string{"local", "first", "second"}, LeaderAddresses: []string{leaderAddress},
			State: &pb.State{ClusterVersion: wire.ClusterVersion6},
		}
	}
	for name, promote := range map[string]func(*Publisher){
		"standby or holder": func(p *Publisher) { p.SetActive(true) },
		"leader":            func(p *Publisher) { p.ObserveView(newView("local")) },
	} {
		t.Run(name, func(t *testing.T) {
			publisher, announcement := NewPublisher(&wire.Endpoint{Address: "local"}, testOrigin, nil), &pb.Announcement{Origin: testOrigin}
			// A closed publisher dials nobody.
			publisher.Close()
			publisher.ObserveView(newView("first"))
			var link *relayLink
			for index := range maxUnpacedLinks + 1 {
				link = &relayLink{signal: make(chan struct{}, 1)}
				require.True(t, publisher.addLink(uint64(index), link))
				require.Equal(t, index == maxUnpacedLinks, publisher.isPaced(link, announcement), "%d links", index+1)
			}
			require.False(t, publisher.isPaced(link, &pb.Announcement{Origin: testOrigin + 2}), "announcement of the holder")
			publisher.ObserveView(newView("second"))
			require.Empty(t, link.signal)

			promote(publisher)
			require.Len(t, link.signal, 1)
			require.False(t, publisher.isPaced(link, announcement))
		})
	}
}
