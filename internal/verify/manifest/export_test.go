package manifest

var DecodeAnnex = (*Annex).decode
