package scheduler

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/cutwater/cutwater/client"
)

// All values of the scheduler are JSON.

func decodeValue(cell client.Cell, value any) error {
	if err := json.Unmarshal(cell.Value, value); err != nil {
		return fmt.Errorf("decode the scheduler's cell %s: %w", cell.Key, err)
	}
	return nil
}

// readValue leaves value unchanged if the cell does not exist.
func readValue(ctx context.Context, reader client.Reader, key client.Key, value any) (client.Cell, error) {
	cell, err := reader.Get(ctx, key)
	if err == nil && cell.Exists {
		err = decodeValue(cell, value)
	}
	return cell, err
}

// scanValues returns the cells of rows, and the value of each.
func scanValues[Value any](
	ctx context.Context, reader client.Reader, rows client.Range,
) (cells []client.Cell, values []Value, _ error) {
	for cell, err := range reader.Scan(ctx, rows) {
		var value Value
		if err == nil {
			err = decodeValue(cell, &value)
		}
		if err != nil {
			return nil, nil, err
		}
		cells, values = append(cells, cell), append(values, value)
	}
	return cells, values, nil
}

// writeValue uses Copy, since a full disk admits that as a write which adds no lasting data.
func writeValue(writer client.ReadWriter, key client.Key, value any) error {
	encoded, err := json.Marshal(value)
	writer.Copy(client.Cell{Key: key, Value: encoded, Exists: true}, key.Column)
	return err
}
