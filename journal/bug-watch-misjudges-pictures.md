# The watch misjudged pictures, and half-rate cameras were misread

**Found by** the test of sound and pictures, and the last by the connectors' test.

| test | cause | fix |
| --- | --- | --- |
| `dark_full_range_camera_is_taken_off_air` | Raw YCbCr was always read as narrow range, for tiles too. | The format says which. |
| `frozen_interlaced_jpeg_xs_is_never_found` | The second field's timecode was compared with the picture. | Each field's boxes are left out. |
| `ContentMonitor.LooksAtALostCamera*` | A recovery waited for a look at every other black camera. | Cameras in use go first, by up to half a second. |
| `half_rate_latency_reads_a_period_short` | A picture's second frame was measured too. | Only its first is. |
| `half_rate_cameras_proxy_is_missing_every_other_frame` | The proxy stream did not share `half_rate`. | It does. H.264 is decoded once, and its tile given twice. |

The third replaces a case that needed spare cores to decode 24 cameras. It steps the monitor's thread, and counts the cameras that are back before the one in use.

**Cost.** A lost camera that nobody uses may be seen to recover later.
