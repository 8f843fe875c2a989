add_layer(mptcp DEPENDS haul_tcp TEST_DEPENDS haul_emulator)
