package resume

import (
	"bytes"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// The control group can't serve until the word has been given, so a resume reaches the admin log only afterwards.
// Meanwhile the node that has passed the word on keeps the call in a file, in case it is restarted.

const unreportedPrefix = "0-resumed-"

// noteWord has the admin log told that some anchors have taken the word.
func (s *Service) noteWord(author, token string, anchors []string) {
	act := pb.NewAct("resumed", token, "anchors", strings.Join(anchors, ","))
	change := &pb.AccessChange{Author: author, ReportedActs: []*pb.Act{act}}
	encoded, _ := change.MarshalVT() // The message has no field that can fail to encode.
	s.Goroutines.Go(func() {
		if err := host.WriteFile(s.LogDir, unreportedPrefix+token, register.AppendFrame(nil, encoded)); err != nil {
			s.Logger.Warn("cannot save the resume for the admin log", "error", err)
		}
		s.report(unreportedPrefix+token, &pb.ControlCall{Author: author, Record: encoded})
	})
}

// reportSaved goes on with the files that an earlier run has left.
func (s *Service) reportSaved() {
	names, _ := s.LogDir.List() // The node's log reports a disk that fails.
	for _, name := range names {
		if !strings.HasPrefix(name, unreportedPrefix) {
			continue
		}
		data, _ := host.ReadFile(s.LogDir, name) // The frame's checksum fails too.
		change := new(pb.AccessChange)
		if encoded, err := register.ReadFrame(bytes.NewReader(data)); err == nil && change.UnmarshalVT(encoded) == nil {
			s.report(name, &pb.ControlCall{Author: change.Author, Record: encoded})
		}
	}
}

// report repeats a call until the control group has it, and then removes its file.
func (s *Service) report(file string, call *pb.ControlCall) {
	for replies := host.NewMailbox[*pb.Reply](s.Runtime); s.Sleep(s.Election); {
		s.Change(call, func(reply *pb.Reply) { replies.Put(reply) })
		replies.Wait(s.Ctx, host.Forever)
		for _, reply := range replies.Take() {
			if reply.Status == pb.Reply_OK || reply.Status == pb.Reply_INVALID {
				_ = s.LogDir.Remove(file) // If it stays, it is reported again, and listed once.
				return
			}
		}
	}
}
