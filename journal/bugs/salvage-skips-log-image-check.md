# `salvage --dry-run` missed damaged images

Found by an independent test of the operator's tools.

## Symptom

The dry run reported no damage. The salvage then marked a page as damaged, without any option.

## Cause

Log images were first verified while they were written.

## Fix

They are verified with the volumes. A page with a damaged image is `outdated`, unless its volume file has the same checksum. This
reads the selected images twice.

## Test

`test_damaged_image_is_reported_before_any_change` in `tests/fault/test_salvage_faults.py`.
