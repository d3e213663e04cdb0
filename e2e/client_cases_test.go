package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/errcode"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// caseCall is a call of testdata/client-cases.txt. The fields that it lacks are empty.
type caseCall struct{ verb, object, id, contents, expected string }

// caseClient makes a call, and returns the JSON of its verdict or error, or else the contents.
type caseClient func(caseCall) string

func libraryFor(sh shell) caseClient {
	client := newClient(sh.t, must(ledgerlock.LoadProfile(sh.profile)), ledgerlock.WithStateDir(sh.state))
	var loss *ledgerlock.LossError
	return func(call caseCall) string {
		ctx := patient(sh.t)
		id, _ := ledgerlock.ParseID(call.id)
		expected, _ := strconv.Atoi(call.expected)
		var v ledgerlock.Verdict
		switch {
		case call.verb == "get":
			value, err := client.Get(ctx, call.object)
			if errors.As(err, &loss); err != nil {
				return fmt.Sprintf(`{"code":%q}`, errcode.Of(err))
			}
			return string(value.Contents)
		case call.verb == "acknowledge":
			check(sh.t, client.AcknowledgeLoss(ctx, loss))
			return "ok"
		case call.verb == "resolve":
			v, _ = client.Resolve(ctx, call.object, id)
		case call.verb == "delete":
			v, _ = client.Delete(ctx, call.object, ledgerlock.WithID(id))
		case call.expected == "":
			v, _ = client.Put(ctx, call.object, []byte(call.contents), ledgerlock.WithID(id))
		default:
			v, _ = client.Commit(ctx, call.object, ledgerlock.Head{Version: ledgerlock.Version(expected)}, []byte(call.contents), ledgerlock.WithID(id))
		}
		return string(must(json.Marshal(v)))
	}
}

func commandFor(sh shell) caseClient {
	return func(call caseCall) string {
		switch call.verb {
		case "acknowledge":
			sh.run(ok, "reconcile", call.object, "--acknowledge-loss")
			return "ok"
		case "get":
			if get := sh.spawn("get", call.object); get.code() == ok {
				return get.stdout.String()
			}
		}
		args := map[string][]string{"resolve": {call.id}, "delete": {"--id", call.id}, "commit": {"-", "--id", call.id}}[call.verb]
		if call.expected != "" {
			args = append(args, "--expect", call.expected)
		}
		run := sh.with(call.contents).spawn(append([]string{call.verb, call.object, "--json"}, args...)...)
		run.code()
		return run.stdout.String()
	}
}

func gatewayFor(sh shell) caseClient {
	g := sh.gateway(socketPath(sh.t))
	return func(call caseCall) string {
		switch call.verb {
		case "get":
			return g.curl("/v1/objects/" + call.object).body
		case "acknowledge":
			g.curl("/v1/acknowledge/"+call.object, "-X", "POST").is(http.StatusOK)
			return "ok"
		case "resolve":
			return g.curl("/v1/resolve/"+call.object+"?id="+call.id, "-X", "POST").body
		case "delete":
			return g.curl("/v1/objects/"+call.object, "-X", "DELETE", "-H", "Idempotency-Key: "+call.id).body
		}
		var condition []string
		if call.expected == "0" {
			condition = []string{"-H", "If-None-Match: *"}
		} else if call.expected != "" {
			condition = []string{"-H", "If-Match: " + call.expected}
		}
		return g.put(call.object, call.id, call.contents, condition...).body
	}
}

// caseAnswer puts a client's output in the table's words.
func caseAnswer(output string) string {
	var shown struct {
		verdict
		Code string
	}
	switch err := json.Unmarshal([]byte(output), &shown); {
	case err != nil:
		return output
	case shown.Outcome == "committed":
		return fmt.Sprint("committed ", shown.Receipt.Version)
	case shown.Outcome == "closed":
		return "closed " + shown.Closure.Reason
	case shown.Outcome == "reused":
		return "reused"
	case shown.Code == "lost":
		return "lost"
	}
	return "none"
}

func TestEveryClientGivesTheTablesAnswers(t *testing.T) {
	t.Parallel()
	for name, clientFor := range map[string]func(shell) caseClient{"library": libraryFor, "command": commandFor, "gateway": gatewayFor} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{Shards: 1})
			admin, ids := c.admin(), map[string]string{"": ""}
			sh := admin.enroll("app", "--write", "app/")
			client := clientFor(sh)
			setQuota := func(size string, code int) {
				admin.run(ok, "quota", "app", "--growth", size)
				eventually(t, "the quota holds", func() bool {
					return newShell(t, sh.profile).with("x").spawn("commit", "app/probe", "-").code() == code
				})
			}
			pending := func(object string) string {
				state := intent.New(host.Real, c.AdminProfile().Credentials.CA.Cluster, func() (host.Dir, error) { return host.OpenDir(sh.state) })
				defer state.Close()
				return fmt.Sprint(len(must(state.Unsettled(patient(t), object))))
			}
			run := func(lines string) {
				for line := range strings.Lines(lines) {
					asked, want, isCall := strings.Cut(strings.TrimSpace(line), " => ")
					if !isCall {
						continue
					}
					words := append(strings.Fields(asked), "", "", "", "")
					switch verb, object := words[0], "app/"+words[1]; verb {
					case "rival":
						admin.put(object, words[2])
					case "block":
						setQuota("1B", unknown)
					case "unblock":
						setQuota("unlimited", ok)
					case "pending":
						eventually(t, line, func() bool { return pending(object) == want }) // A drop reaches the disk a moment after its verdict.
					default:
						if _, minted := ids[words[2]]; !minted {
							ids[words[2]] = admin.newID()
						}
						output := client(caseCall{verb, object, ids[words[2]], words[3], words[4]})
						got := caseAnswer(output)
						if verb == "get" && strings.Contains(output, `"not_found"`) {
							got = "absent"
						}
						if got != want {
							t.Errorf("%s: got %s, want %s: %s", asked, got, want, output)
						}
					}
				}
			}
			kept, rest, _ := strings.Cut(string(must(os.ReadFile("testdata/client-cases.txt"))), "backup => ok\n")
			lost, later, _ := strings.Cut(rest, "lose => ok\n")
			run(kept)
			c.appliance("config").loseShardOf("other", func() { run(lost) })
			run(later)
		})
	}
}
