package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// way follows the prefix from its start. With once, it returns when it has caught up.
type way func(ctx context.Context, cluster *local.Cluster, name string, once bool, take func(*ledgerlock.Change)) error

func byLibrary(ctx context.Context, cluster *local.Cluster, name string, once bool, take func(*ledgerlock.Change)) error {
	profile, err := enrolment.Enroll(cluster.AdminProfile(), name, []string{prefix}, nil)
	if err != nil {
		return err
	}
	client, err := ledgerlock.New(profile, ledgerlock.WithStateDir(cluster.Path(name)))
	if err != nil {
		return err
	}
	defer client.Close()
	for batch, err := range client.Follow(ctx, ledgerlock.FollowQuery{Prefix: prefix, Once: once}) {
		if err != nil {
			return err
		}
		for i := range batch.Changes {
			take(&batch.Changes[i])
		}
	}
	return nil
}

func command(ctx context.Context, cluster *local.Cluster, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, *binary, append(args, "--json", "--profile", cluster.Path("admin.toml"), "--state", cluster.Path(name))...)
	cmd.Stderr = os.Stderr
	return cmd
}

func start(cmd *exec.Cmd) (*bufio.Scanner, error) {
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return bufio.NewScanner(out), cmd.Start()
}

func byCommand(ctx context.Context, cluster *local.Cluster, name string, once bool, take func(*ledgerlock.Change)) error {
	cmd := command(ctx, cluster, name, "watch", "--prefix", prefix, "--after", cluster.Path(name+".cursor"), fmt.Sprint("--once=", once))
	lines, err := start(cmd)
	for err == nil && lines.Scan() {
		var v ledgerlock.Change
		err = json.Unmarshal(lines.Bytes(), &v)
		if v.Object != "" { // Otherwise it is a cursor.
			take(&v)
		}
	}
	if err != nil {
		return err
	}
	return cmd.Wait()
}

func byGateway(ctx context.Context, cluster *local.Cluster, name string, once bool, take func(*ledgerlock.Change)) error {
	socket := cluster.Path(name + ".sock")
	cmd := command(ctx, cluster, name, "gateway", "--listen", socket)
	if lines, err := start(cmd); err != nil || !lines.Scan() {
		return errors.Join(err, errors.New("the gateway has not started"))
	}
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	client := http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}}}
	for cursor, more := "", true; more || !once; {
		response, err := client.Get("http://localhost/v1/watch?wait=20&prefix=" + prefix + "&cursor=" + cursor)
		if err != nil {
			return err
		}
		var answer struct {
			Versions      []ledgerlock.Change
			Cursor, Error string
			More          bool
		}
		if err := errors.Join(json.NewDecoder(response.Body).Decode(&answer), response.Body.Close()); err != nil || answer.Error != "" {
			return errors.Join(err, errors.New(answer.Error))
		}
		for i := range answer.Versions {
			take(&answer.Versions[i])
		}
		cursor, more = answer.Cursor, answer.More
	}
	return nil
}
