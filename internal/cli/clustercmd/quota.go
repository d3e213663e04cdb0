package clustercmd

import (
	"errors"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
)

func QuotaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "quota [NAME]",
		Short: "Show or change how much a client may store",
		Long: `Show how much each client may store on each shard, or change that while the cluster runs. With NAME, it is
that client's own quota. Admins have none.

A SIZE is a number of bytes with a unit, such as 500MB or 2GiB, or "unlimited", or "default".`,
		Example: `  ledgerlock quota
  ledgerlock quota --live 100MiB --growth 1GiB
  ledgerlock quota gateway-1 --growth unlimited`,
		Args: cobra.MaximumNArgs(1),
	}
	f := cli.AddClientFlags(cmd)
	var live, growth limit
	cmd.Flags().Var(&live, "live", "limit the heads that the client has committed to this `SIZE` in all")
	cmd.Flags().Var(&growth, "growth", "limit what the client adds in a day to this `SIZE`")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var name string
		if len(args) > 0 {
			if name, err = enrolment.ParseName(args[0]); err != nil {
				return cli.UsageErrorf("%v", err)
			}
		}
		given := cmd.Flags().Changed
		return f.WithClient(cmd, func(c *cli.Invocation) (err error) {
			var s *admin.QuotaStatus
			if !given("live") && !given("growth") {
				s, err = c.Admin().Quotas(c.Ctx)
			} else {
				s, err = c.Admin().SetQuota(c.Ctx, name, func(q *admin.Quota) {
					if given("live") {
						q.Live = int64(live)
					}
					if given("growth") {
						q.Growth = int64(growth)
					}
				})
				err = c.RecordAfter(err)
			}
			if err != nil {
				return err
			}
			s.Clients = slices.DeleteFunc(s.Clients, func(q admin.ClientQuota) bool { return name != "" && q.Name != name })
			return f.Print(cmd, s, describeQuotas(s))
		})
	}
	return cmd
}

func describeQuotas(s *admin.QuotaStatus) string {
	var t cli.Table
	t.Row("CLIENT", "LIVE ON A SHARD", "GROWTH A DAY ON A SHARD")
	for _, q := range append(slices.Clone(s.Clients), admin.ClientQuota{Name: "(default)", Quota: s.Quota}) {
		t.Row(q.Name, new(limit(q.Live)).String(), new(limit(q.Growth)).String())
	}
	return t.String()
}

// limit is a flag with a number of bytes. 0 is the default.
type limit int64

func (l *limit) Set(text string) error {
	switch bytes, err := humanize.ParseBytes(text); {
	case text == "default":
		*l = 0
	case text == "unlimited":
		*l = admin.NoLimit
	case err != nil || bytes == 0 || bytes >= admin.NoLimit:
		return errors.New(`give a size above 0, such as 500MB or 2GiB, or "unlimited", or "default"`)
	default:
		*l = limit(bytes)
	}
	return nil
}

func (l *limit) String() string {
	switch *l {
	case 0:
		return ""
	case admin.NoLimit:
		return "unlimited"
	}
	return humanize.IBytes(uint64(*l))
}

func (l *limit) Type() string { return "size" }
