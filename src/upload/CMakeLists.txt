add_layer(upload DEPENDS haul_base haul_congestion haul_mptcp haul_storage_interface haul_tls
          TEST_DEPENDS haul_emulator)
