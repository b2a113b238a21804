package export

import "github.com/cutwater/cutwater/linkindex"

// AppendFeaturesLine appends a line of link_features.jsonl.
func AppendFeaturesLine(line []byte, features linkindex.Features) []byte {
	line = AppendStringField(line, `{"target":`, features.Target)
	line = AppendNumberField(line, `,"external_inlinks":`, features.ExternalInlinks)
	line = AppendNumberField(line, `,"followed_external_inlinks":`, features.FollowedExternalInlinks)
	line = AppendNumberField(line, `,"referring_domains":`, features.ReferringDomains)
	line = append(line, `,"anchors":[`...)
	prefix := `{"text":`
	for _, anchor := range features.Anchors {
		line = AppendStringField(line, prefix, anchor.Text)
		line, prefix = append(AppendNumberField(line, `,"links":`, anchor.Links), '}'), `,{"text":`
	}
	return append(line, "]}\n"...)
}

// AppendDomainLinkLine appends a line of domain_links.jsonl.
func AppendDomainLinkLine(line []byte, link linkindex.DomainLink) []byte {
	line = AppendStringField(line, `{"source_domain":`, link.SourceDomain)
	line = AppendStringField(line, `,"target_domain":`, link.TargetDomain)
	line = AppendNumberField(line, `,"links":`, link.Links)
	return append(AppendNumberField(line, `,"followed_links":`, link.FollowedLinks), "}\n"...)
}

type featuresRecord struct {
	Target                  string         `parquet:"target"`
	ExternalInlinks         int64          `parquet:"external_inlinks"`
	FollowedExternalInlinks int64          `parquet:"followed_external_inlinks"`
	ReferringDomains        int64          `parquet:"referring_domains"`
	Anchors                 []anchorRecord `parquet:"anchors,list"`
}

type anchorRecord struct {
	Text  string `parquet:"text"`
	Links int64  `parquet:"links"`
}

func newFeaturesRecord(features linkindex.Features) (featuresRecord, int) {
	record := featuresRecord{features.Target, features.ExternalInlinks, features.FollowedExternalInlinks, features.ReferringDomains, make([]anchorRecord, len(features.Anchors))}
	stringBytes := len(features.Target)
	for index, anchor := range features.Anchors {
		record.Anchors[index] = anchorRecord(anchor)
		stringBytes += len(anchor.Text) + recordOverheadBytes
	}
	return record, stringBytes
}

type domainLinkRecord struct {
	SourceDomain  string `parquet:"source_domain"`
	TargetDomain  string `parquet:"target_domain"`
	Links         int64  `parquet:"links"`
	FollowedLinks int64  `parquet:"followed_links"`
}

func newDomainLinkRecord(link linkindex.DomainLink) (domainLinkRecord, int) {
	return domainLinkRecord(link), len(link.SourceDomain) + len(link.TargetDomain)
}
