// Package sealed lets a public type give a value to other packages of this module, without
// exporting it to users.
package sealed

// Value is embedded, under an unexported alias, in the type that provides content.
type Value[Content any] struct{ content Content }

// NewValue returns a Value that only GetContent can read.
func NewValue[Content any](content Content) Value[Content] { return Value[Content]{content} }

func (v Value[Content]) getContent() Content { return v.content }

// GetContent returns the content of the Value that holder embeds.
func GetContent[Content any](holder interface{ getContent() Content }) Content {
	return holder.getContent()
}
