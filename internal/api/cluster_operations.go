package api

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/cutwater/cutwater/client/admin"
)

// MaintenanceResponse has the maintenance windows that have not ended.
type MaintenanceResponse struct {
	Windows []admin.MaintenanceWindow `json:"windows"`
}

// GetUpgradeStatus is admin.Client.GetUpgradeStatus.
func (c *Client) GetUpgradeStatus(ctx context.Context) (*admin.UpgradeStatus, error) {
	return call[admin.UpgradeStatus](ctx, c, http.MethodGet, "/v1/upgrade/status", nil, nil)
}

// FinalizeUpgrade is admin.Client.FinalizeUpgrade.
func (c *Client) FinalizeUpgrade(ctx context.Context) (*admin.UpgradeStatus, error) {
	return call[admin.UpgradeStatus](ctx, c, http.MethodPost, "/v1/upgrade/finalize", nil, nil)
}

// SetMaintenance is admin.Client.SetMaintenance.
func (c *Client) SetMaintenance(ctx context.Context, failureDomain string, duration time.Duration) (*MaintenanceResponse, error) {
	return call[MaintenanceResponse](ctx, c, http.MethodPost, "/v1/maintenance", url.Values{"failure_domain": {failureDomain}, "duration": {duration.String()}}, nil)
}

// ListMaintenanceWindows is admin.Client.ListMaintenanceWindows.
func (c *Client) ListMaintenanceWindows(ctx context.Context) (*MaintenanceResponse, error) {
	return call[MaintenanceResponse](ctx, c, http.MethodGet, "/v1/maintenance/windows", nil, nil)
}

// ListEvents is admin.Client.ListEvents.
func (c *Client) ListEvents(ctx context.Context, filter admin.EventFilter) (*admin.EventLog, error) {
	query := url.Values{}
	if !filter.SinceTime.IsZero() {
		query.Set("since_time", filter.SinceTime.Format(time.RFC3339Nano))
	}
	if filter.Kind != "" {
		query.Set("kind", filter.Kind)
	}
	if filter.Limit != 0 {
		query.Set("limit", strconv.Itoa(filter.Limit))
	}
	return call[admin.EventLog](ctx, c, http.MethodGet, "/v1/events", query, nil)
}
