# Two legs mixed two cameras, let a stray in, or mended nothing

**Found by** the connectors' test.

| test | cause | fix |
| --- | --- | --- |
| `named_legs_of_two_cameras_mix_with_no_alarm` | Named legs with one port and SSRC were merged unseen. | `LegTrust` uses one leg until both have brought the same bytes, and parts them when they differ. |
| `stray_takes_the_camera_when_a_second_leg_is_edited`, `free_source_drops_out_when_a_second_leg_is_edited` | An edit forgot the holder and its clock, since it might go by its address on the other leg. | The holder is renamed to its address on a leg that stays. |
| `stray_airs_by_the_second_leg_though_sender_names_the_camera` | A port on one leg said nothing of the other. | A sender that is heard only on the other leg waits, and never claims the input while another port is being turned away. |
| `restarted_two_legged_sound_is_taken_for_copies` | A header passed for a copy however long ago it had come. | It does for 250 ms on the same leg, and on the other for 2 s, or 10 s if its bytes are the same. |
| `fast_legs_are_never_matched` | The last 256 samples covered 38 ms. | Samples are kept by hash, so some last at any rate. |
| `half_rate_camera_is_not_mended_by_its_late_leg` | The skew that was allowed counted the show's period. | It counts the camera's. |

`TwoLegs.ANamedLeg*` and `TwoLegs.TheCameraKeepsItsSender*` show the first two with no sockets.

**Wrong guess.** That legs which have just been matched would prove themselves again at once. Small pictures are sampled too seldom, so the match is the proof.

**Cost.** Each packet on two legs is hashed, and each such input takes 350 KB more. If one named leg stops just as the other is first heard, the frames of 50 ms wait.
`TwoLegs.NamedSendersNeedNeverBeHeardTogether` asked for those at once, which no gateway can tell from the first picture of another channel. It still asks for every frame.

**The same mistake elsewhere.** A free camera moved by two frames when its early leg failed, as [a free sound](bug-false-change-of-rate.md#the-early-leg-of-a-free-sound) did. It has the same fix, and `TwoLeggedCamera.*` shows it.

**A regression,** found by the test of the media fixes. One damaged packet, or a queue of 2.5 s, parted two legs, and if the one on air then died the other never took over.
Legs that have been merged now part only after a second of differences with nothing in common, and never for lateness. Test: `leg_that_once_differed_never_takes_over`.
