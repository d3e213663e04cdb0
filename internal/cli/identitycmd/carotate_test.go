package identitycmd

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheCAIsNotRetiredWhileANodesClientsCannotBeCounted(t *testing.T) {
	survey := deploy.CASurvey{{Name: "node-1", State: deploy.ServesFormer, Uncounted: true}, {Name: "node-2", State: deploy.ServesFormer}}
	must.Fail(t, checkRetirable(survey, false), "node-1 can't be counted")
	must.Do(checkRetirable(survey, true))
	must.Do(checkRetirable(survey[1:], false))
}
