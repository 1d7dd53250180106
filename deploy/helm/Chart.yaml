apiVersion: v2
name: onetrip
description: One region of a Onetrip cluster. Install it once for each region.
type: application
version: 0.7.0
appVersion: 0.7.0
