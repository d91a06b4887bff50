package s3api

func (h *Handler) listObjectsV1(*request) error { return newNotImplemented("ListObjects") }

func (h *Handler) listObjectsV2(*request) error { return newNotImplemented("ListObjectsV2") }

func (h *Handler) listObjectVersions(*request) error { return newNotImplemented("ListObjectVersions") }

func (h *Handler) listSplitPoints(*request) error { return newNotImplemented("ListSplitPoints") }
