package gateway

import (
	"context"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func (r *request) getImportAttempt() (admin.ImportAttempt, error) {
	attempt, err := api.ParseImportAttempt(r.Header)
	if err != nil {
		return admin.ImportAttempt{}, newInvalidRequestError("%v", err)
	}
	return admin.ImportAttempt(attempt), nil
}

// runRestoreStep is admin.Client.RunImportStep for the attempt of incoming.
func (s *jobService) runRestoreStep(
	ctx context.Context, incoming *request, backupID string, step func(*admin.Client) error,
) error {
	attempt, err := incoming.getImportAttempt()
	if err != nil {
		return err
	}
	return admin.New(s.cluster).RunImportStep(ctx, linkindex.NewRestoreOptions(backupID), attempt, step)
}

// runRestoreWrite is runRestoreStep for a step that relies on chunks which may have no receipt.
func (s *jobService) runRestoreWrite(
	ctx context.Context, incoming *request, backupID string, write func(*admin.Client) error,
) error {
	return s.runRestoreStep(ctx, incoming, backupID, func(operator *admin.Client) error {
		if err := operator.CheckUnrecordedImports(); err != nil {
			return err
		}
		return write(operator)
	})
}
